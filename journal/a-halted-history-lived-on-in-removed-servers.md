# A halted history lives on in removed servers

This bug is open.

- **Found by** a model's test run on real processes, in three of three runs.
- **How it showed.** A former sole survivor went back to its old disk while the two later servers were frozen for a second. Two removed servers ran with empty folders, took its map, and copied its shards. It then heard the later ones, and halted. The removed two were a quorum, and still saved steps 15 s later. Nothing from before the old disk's start was lost.
- **Cause.** The later servers do not link to removed ones, and those do not know of them. Only the server that halts hears both sides, and it exits without a word.
- **Not tried.** A server could pass on the lineage that halts it before it exits. That is a new message which stops servers, and it was found too late to be tested. It would also not reach one that is away just then.
- **A way out.** Stop the removed servers, and then empty the halted one. In the other order it can take their map, and halt again.
- **Test.** `node.TestAHistoryThatHaltsDoesNotLiveOnInRemovedServers` is expected to fail.
