# Rounds flooded a failing target

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

**Found by** a model's reading of the tests, and a model's test run in which a hung target of an action with `repeat` got 159 calls at once.

**How it showed.** A target that refused every call for five minutes got 10,500 calls from one host, where it had got 18, and the journals grew by about 25,500 entries, where they had grown by under 3,300.
The test of that outage had been replaced by one that allowed this, and the promise of one call at a time had been narrowed to fit.

**Cause.** A regression from a cure for [dead cranes](one-dead-crane-behind-a-shared-action.md). While the latest failure was not sent, or its action repeated, a host went round all that its breaker held back, one call each 28 ms.
It had as many under way as that pace needed, so a timeout of 5 s meant about 180.

**Fix.** Rounds are undone, and the test and the promise are again as they were released. The guess from payloads that rounds had replaced is back. Only the turns among a subject's failed commitments are kept.

| Three servers on one machine, 100 s, 600 commitments for each target | 72dbc1e | With rounds | Now |
| --- | --- | --- | --- |
| Calls to a target that answers 429 | 36 | 5,435 | 36 |
| Most calls at once to one that hangs for 5 s and has `repeat`, once the breakers are open | 3 | 480 | 3 |

Until its third failure a host still calls freely, up to the documented 1,024 at once.

**Cost.** A sound crane can again wait behind dead ones that its payload does not set it apart from, as in the last release. Two tests that rounds passed are now expected to fail.

**Not taken.** These were reasoned about, and not built.
- Rounds that back off or end while nothing succeeds. With two dead cranes nothing succeeds until the sound one is found, which can take hundreds of calls. A whole outage looks the same until then, and may cost 18.
- Rounds only after a recent success. Every outage begins after one, so it would begin with a flood.
- Rounds only over payloads that differ. That would pass the test, whose payloads are all empty, and flood a real target as before.

**What failed while there were rounds.**
- At 50 calls a second, an outage on real processes grew the journals by 1.105 times a calm run's bytes, where `TestATargetsOutageLosesAndRepeatsNothing` allows 1.1. At 25, a round of 500 took 20 s, where
  `TestACraneThatComesBackDoesNotWaitForOneThatStaysDead` allows 15. The 28 ms was picked to pass both, at 1.08. Without rounds it is 1.03.
- Going by the latest failure alone, a target that said both 429 and 503 had up to 585 of 600 commitments put in doubt, and one that refused slowly and then hung had 625. So an action without `repeat` was held to four calls at once, which gave up the cure for cranes that are slow to fail.
- Counting the rounds' saves in the breaker's gauge made slow saves seem usual, so the backlog no longer yielded to callers.
- A [busy subject](a-busy-subject-sat-out-rounds-for-ever.md) sat them out for ever.

**Tests.** `host.TestAnOutageCostsAFewProbesAndLosesNothing`, `host.TestAHungTargetOfAnActionThatRepeatsGetsOneCallAtATime`. Both fail with rounds.
