# A slow tail shrank its own limit

**Found by** a model's trace of `executor.TestATargetWhoseCallsTakeUnevenTimesKeepsUp`, which had [failed by chance](slow-calls-were-taken-for-queued-ones.md).

**How it showed.** At a target where a tenth of the calls take 8 s, a host that had caught up fell from about 180 calls at once to 4, and was hundreds of calls behind again.

**Cause.** In a lull only the slow calls were under way. The host took their silence for a hang, and cut its limit to their number, so no new call began.
With no quick answer for a second, it forgot that most calls are quick, and each slow answer then shrank the limit further. The earlier guess, that the window grew too slowly, explained only the first 30 s.

**Fix.** If most calls are quick and none has begun since a quick answer, silence counts only from the next call. And quick answers have ceased only once 4 calls have begun since the last.

| The last second in which it was behind, where the test allows 59 | Before | After |
| --- | --- | --- |
| The test's five seeds, 30 runs each | 55 | 39 |
| Random seeds: 30 before, and 150 after | 68 | 47 |

**Cost.** A target that hangs during such a lull gets up to its whole limit of calls, as one with none under way always did.

**What remains.** A cold host needs four or five rounds of 8 s: `executor.TestAColdHostSoonKeepsUpWithASlowTail`. With exponential times, about one random seed in 100 measures its usual time again, and is behind for 40 to 65 s. None of the test's own was.
The thinnest margin was then in `executor.TestUnevenCallsDoNotHideAQueue`: 9.2 s of its 10 in the worst of 870 runs. A trace showed [hosts that outbid each other](hosts-doubled-each-others-queue.md).

**Test.** `executor.TestASlowTailThatIsAllThatIsUnderWayKeepsOutNoQuickCall`.
