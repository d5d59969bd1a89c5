# A crowd of slow destinations held up others, and one quick answer throttled them all

**Found by** a model's test runs on real processes, after [the last fix](slow-calls-were-taken-for-queued-ones.md). Version 5 has neither fault.

**How it showed.** A first call to a sound destination waited 20 s behind 500 slow ones. And after one crane had refused one call at once, 2,464 of 5,006 calls to 400 cranes of 4 s had not started after 110 s.

**Cause.** Destinations that a host cannot tell apart took turns in order of coming. And slow answers were judged against the quickest that any slow destination had ever given, so all looked queued.

**Fix.** The latest newcomer goes first, for every other turn at most. If no turn has been given for 250 ms, it gets one of 4 beyond the window. An idle prompt destination is a newcomer in its lane, and a quick failure counts as prompt.
Slow answers are judged against no less than the average of the last calls that began among 8 or fewer.

| On fake time | Before | After |
| --- | --- | --- |
| A first call behind 500 slow destinations | 20.6 s | Under 1 s |
| A prompt one's call as 500 turn slow together | 28 s | Under 1 s |
| Calls behind, at 20 a second to 400 destinations of about 4 s, 6 s, and 1 to 8 s | 357, 445 and 959 | 0, 0 and under 10 |

On real processes none of those 5,006 calls waited much over a second.

**What failed.** With only that, a host whose first calls stood behind another's in a gateway made calls of over 10 s. It widened for the silence, and again for the answers, whose wait it took for their best time.
So answers now first pay off what silence lent, and prompt ones are judged against 0.5 s at most. Three hosts that begin 10 ms apart at a gateway of 25 ms went from 12.2 s to 9.3.
At first the 4 spare turns were given again as each ended. A reading showed that a stream of newcomers could then take every turn at a slow gateway: `executor.TestAStreamOfNewDestinationsDoesNotShutOutThoseThatWait`.

**Cost.** Destinations that take 1 to 2.5 s gain half as many calls again in each round, where they gained 1.5 times. A host with few calls may take others' queue for the natural time.

**What remains.** A sound destination in the middle of a burst waits: 5 s among 500. Until one answers, 500 slow destinations and 500 behind a busy gateway give a host the same silence, and nothing marks the sound one.
To call it in time is to call all. "Try calling every waiting destination once none has answered for half a second" did, and ended the wait. But calls in five gateways then took 15 to 40 s, with a timeout of 10 s.
A doubt may need a person and a wait does not, so it was reverted.

Hosts that begin behind each other still overrun a slower gateway (36 s, where it was 39), and any burst overruns an unfair one (30 s, as before). The three have tests that are expected to fail:
`executor.TestAFirstCallAmidThoseOfHundredsOfSlowDestinationsDoesNotWait`, `executor.TestHostsThatBeginBehindEachOthersCallsStayWithinAGatewaysTimeout` and `executor.TestDestinationsBehindAnUnfairGatewayStayWithinItsTimeout`.

**Tests.** `executor.TestAFirstCallDoesNotWaitForThoseOfHundredsOfSlowDestinations`, `executor.TestDestinationsThatTurnSlowTogetherDoNotHoldUpOneThatStaysPrompt`,
`executor.TestADestinationThatFailedOnceDoesNotWaitBehindSlowOnes`, `executor.TestQuickAnswersDoNotThrottleDestinationsThatAreSlowByNature`.
