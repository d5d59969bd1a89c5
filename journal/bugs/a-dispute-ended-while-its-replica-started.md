# A dispute could end while its replica started or stopped

**Found by** CI: `node.TestNoCopyReplacesADisputedReplicaUntilAnOperatorGivesItUp` failed once under `-race -cpu 1`. A model then found this window by reading.

**How it showed.** The shard answered for a request that nobody sent, so the wrong side had won.

**Cause.** The jury ends the dispute of a replica that no longer votes. A replica that is not in its server's set has no voters at all, and looked the same.
Its group runs before it joins the set, and after it leaves. A comparison that was replayed then ended the dispute, and a copy of the other side replaced the only sound replica.
By reading, the replay of a comparison from before the dispute could end it too, if the rivals replayed the same one.

**Fix.** The jury judges nothing while it knows no voters. A dispute records the entry at which it arose, and earlier ones do not decide it.

**Cost.** None known. A dispute that version 5 stored has no such entry until it is next heard.

**How far this is proved.** With 70 ms of sleep between the start of the groups and their joining the set, the test failed 6 times of 6, and passed 6 of 6 with the fix.
A sleep of 1 ns, which lets every other goroutine run first, did not reach the window in 300 runs. So nothing shows how CI's run, on fake time, could have been 70 ms late there, and it may have had another cause.

With the fix, the unchanged test passed 500 times of 500 under `-race -cpu 1`, on a loaded machine.

**Tests.** `consistency.TestADisputeOutlastsAReplicaThatStartsOrStops` and `consistency.TestAReplayOfAnEarlierComparisonEndsNoDispute` failed without the fix.
