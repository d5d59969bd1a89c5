# Uneven calls kept a performer at its floor

**How it showed.** With [stated bounds](../stated-bounds.md), seeded days 611 and 649 ran out of time to settle, with up to 19% of their commitments unsettled after an outage of 30 s. Their calls take from 1 ms to 2 s.
One in four is over the 1.5 s that counted as quick, so no round ever was, and each host stayed at 16 calls. Version 6 had drained them.

| Option | 5,000 such calls | Longest call in two shared queues, whose tests allow 4 s and 8 s | The two days |
| --- | --- | --- | --- |
| As it was | 315 s | 3.0 s and 4.0 s | Fail |
| Declare `MinCalls` for the simulated crane | Not run | The same | Pass, and hide what every such program would meet |
| Count 3.75 s as quick, as for a target | Not run | 8.2 s and 10.9 s | Pass |
| **Excuse a call of up to 3.75 s while the average of about eight is under 1.5 s** | 17 s | 3.3 s and 4.0 s, the worst of four runs | Pass |

A queue raises the average within a few calls, and a tail does not. Targets are as they were, since each of their calls has a timeout to stay within.

**Left.** A performer whose calls average over 1.5 s, or often take over 3.75 s, still needs `MinCalls`.

**Test.** `executor.TestATargetThatKeepsItsPaceGetsManyCallsAtOnce`, "uneven, unsaid".
