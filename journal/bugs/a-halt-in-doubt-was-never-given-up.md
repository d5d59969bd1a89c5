# A halt that was in doubt at its latest start was never given up

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor was killed during a halt, and the halt's latest start passed in the lane. It stayed in doubt for a person, though the manual says that it is given up.
- **Cause.** Being called off ended its repeats, and only a commitment with no release could be given up. A cancel did the same.
- **Fix.** From format 6, a host gives up an action that starts offline, is in doubt and is no longer wanted. `GIVEN_UP` never said that it did not start. One check, and any report or ruling that has come, go first.
  Work that the outside system has accepted is not given up.
- **Cost.** A check that would have answered later is not made. Until the upgrade is finished, the doubt stays.
- **Tests.** `edge.TestAHaltInDoubtIsGivenUpAtItsLatestStart`, `edge.TestAHaltInDoubtIsGivenUpOnlyOnceTheUpgradeIsFinished`.
