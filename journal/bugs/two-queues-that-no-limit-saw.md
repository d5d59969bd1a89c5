# Two queues that no limit saw

**Found by** a model's test runs on real processes; see [calls at once](../calls-at-once.md).

**How it showed.** With 100 destinations behind one gateway, 330 of 1,500 calls timed out. At a target that answered four calls in five at once, and queued the fifth, 170 of 195 lifts did.

**Cause.** Each destination had a limit of its own, which never went below one call. And each quick answer raised it, before any slow call had ended.

**Fix.** One small rule, a window, is used twice, and the old limit stays. It grows while answers are within a quarter of the way from their best time to the timeout, and shrinks from half of the way.
One window bounds the calls of all of a target's named destinations, which take turns. The other bounds a destination's calls that quick ones have overtaken, and needs no slow answer to act.

| The longest call on fake time, with a timeout of 10 s | Before | After |
| --- | --- | --- |
| 3 hosts, 2 to 300 destinations, a gateway that takes 25 ms | Over 10 s with 200 | 1.1 to 6.2 s |
| One host, a fifth queue for 400 ms each | 79 s | Under 2 s |
| 3 hosts at once, 3 ms in transit, and a half, a fifth or a twentieth queue | 46, 74 and 73 s | Up to 10, 12 and 20 s |

**What failed.**

- A window of destinations, not of calls: each then raised its own limit, and calls took 21 s.
- Counting a call as lagging at eight times the quick ones' time: the limit doubles five times meanwhile, so the last row hardly changed.
- Stopping at half the window brought that row under 12 s, but left a target with uneven calls and no queue up to 1,867 calls behind. So did a window for targets with hardly any quick calls, by 3,222.

**Cost.** A cold host is slower to reach full speed at a quick but uneven target. On fake time, 50,000 calls of 20 ms on average take 4.3 s where they took 1.4, and of 1 ms, 1.8 s where they took 0.09.
Beside 100 destinations that are slow or hang, a sound one mostly does not wait, but can for up to 7 s.
Both windows also [took slow calls for queued ones](slow-calls-were-taken-for-queued-ones.md), and were changed.

**What remains.** The last row. Hosts tell each other nothing, so their first calls add up. `executor.TestManyHostsThatBeginTogetherStayWithinTheTimeoutOfAHiddenQueue` is expected to fail.

**Tests.** `executor.TestHundredsOfDestinationsBehindOneGatewayStayWithinItsTimeout`, `executor.TestQuickAnswersDoNotHideAQueue`, `executor.TestNoShareOfQuickAnswersHidesAQueue`,
`executor.TestManyDestinationsThatAreSlowOrHangHoldUpASoundOneOnlyForSeconds`.
