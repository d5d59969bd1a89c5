# Version 4 was passed work for a long target

**Found** by a model's test run on real processes. One server of three was upgraded and given a target's `report_within`. It passed all of 24 appends to hosts of version 4, and the target's 202s fulfilled them.
An old tractor did the same on a finished site.

**Cause.** A long action was guarded only once a newer host had opened it as long. It was thought that no other host could know better about what version 4 opens itself. That is wrong for the kind `log`, whose requests name their targets.

**Fix.**

| Way to version 4 | What stops it |
| --- | --- |
| A request that a server forwards or queues | That server reads the `append`, and refuses it. It looks the id up first, since a retry may have run while the target was plain. |
| A tractor's step that opens and releases the call | It calls only once that is saved, so the upload waits. Rejecting it would lose the later steps. |
| A tractor's later release | It asks leave first, and is told `unavailable`. After a final refusal it would hand the release back and try again, at two steps a try. |
| A request or message that meets only servers of version 4 | Nothing. No newer code runs on that way. |

Version 4 has no shared setting that could stop the last way. Refusing its servers' links would not either: it would only make an upgrade take two rounds of restarts, the first of them with the same fault.
Go kinds are left alone. An old build's performer cannot answer `Accepted`, so what it calls done is done by its own code.

The fix was first written in [the work that was set aside](../work-set-aside.md).

**Cost.** While a host of version 4 is the next hop and some target is long, a server decodes each `append` for it. An old tractor that owes such a call syncs nothing more until it is upgraded or taken over, and the status says so.

**Test.** `release.TestVersion4IsKeptFromLongTargets`, on that release's own programs.
