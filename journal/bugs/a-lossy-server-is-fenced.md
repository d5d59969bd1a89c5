# A server that loses packets is fenced before it is found slow

**Open.** A model found it when it [compared loosened tests](../loosened-tests.md) with their strict forms. It has been shown only in memory. One to four writes of that server are rejected, and are made again elsewhere. Nothing saved is lost.

**Cause.** A packet that is lost twice holds up its link for TCP's timeout of 200 ms. When that happens on two of a server's links at once, both neighbours suspect it within 60 ms, and it is fenced. The verdict of slowness takes 0.6 s.

**Why it stays.** These were reasoned about, and not built.

| Way | Why not |
| --- | --- |
| Wait out the timeout before a fence | Every failover would take over 200 ms, where tests and the manual ask for much less. |
| Be patient with links that have lost packets | That makes it rarer, but the first losses can come together. Only their sender counts them, and its word is behind them. |
| Heartbeats outside TCP | It would work, but needs a second authenticated protocol and port. And callers would wait out each stall, which the fence now spares them. |

Over TCP alone, the first such stall is the same to the neighbours as a crash, so no rule can fence for one and not for the other.

**Test.** `node.TestAServerThatLosesPacketsLeavesByPlannedMoves`, which is expected to fail.
