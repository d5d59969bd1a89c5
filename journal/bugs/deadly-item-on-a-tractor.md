# An inbox item killed its tractor at every start

- **Found by** a model's reading.
- **How it showed.** A queued request whose handler ended the process was tried at each start, so the tractor never worked again.
- **Cause.** A server's [trials](../deadly-handlers.md) are kept by the shard and end by setting the subject aside. A tractor may be offline, and has only that subject, so it had none.
- **Fix.** After a start, each item of the inbox's first page is noted in the spool before its handler runs. The note follows the step before it, so it names the right item. After four deaths the item is parked, as one that hung.
- **Not done.** Noting only the first item. The steps before the deadly one may die unflushed, so it need never be the first.
- **Cost.** One more flush for each of those items. A parked item is tried again after two minutes, as any that hung, and at each later start, for the sake of a new release. Each time costs up to five more deaths. Four power cuts within one sound handler park its item too.
- **Left.** A caller on board that repeats a deadly request kills the tractor each time.
- **Test.** `edge.TestATractorSetsAsideARequestThatKeepsKillingIt`.

These notes were [later replaced](two-deadly-items-on-a-tractor.md).
