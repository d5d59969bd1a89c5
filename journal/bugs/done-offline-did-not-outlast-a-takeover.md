# `DONE` on an action that started offline did not outlast a takeover

**Found** by a model's test run on real processes. It was answered as fulfilled on board. After a takeover the commitment stayed open, and the vehicle was called again. If an earlier call had been saved, the later one's acceptance was credited to that, and finished work ended in doubt.

**Cause.** The release was in a rejected step too, so the report's token matched nothing.

**Fix.** Only a harmless action starts offline, so any call that is done fulfils it. From format 6, the shard marks the token of such a report when a tractor brings it, in a rejected step or kept beside them. The mark is in the journal, so hosts and replicas judge the settlement alike, with no need to know the format.
A rejected acceptance counts only if no later release came before it.

**Cost.** It waits for the finish. A tractor of version 5 is not given such a report.

**Test.** `edge.TestDoneOnAnActionThatStartedOfflineOutlastsATakeover`.
