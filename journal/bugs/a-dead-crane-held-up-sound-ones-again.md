# A dead crane held up sound ones again

- **Found by** a reading of the tests' history, and then a model's test run on real processes.
- **How it showed.** With no destinations named, 12 lifts for a sound crane were not tried in 90 s, among 200 for a dead one. Version 4 did them in 12 s. A Go performer that put off most payloads was likewise taken for dead.
- **Cause.** When destinations came, probes stopped seeking unlike payloads. One test was given a destination, and another was deleted.
- **Fix and cost.** [Probes seek what is unlike the failures](../unlike-probes.md).
- **Tests.** `host.TestOneDeadCraneBehindASharedActionHoldsUpNoOther` has its first workload back. `host.TestAProbeFindsTheCommitmentThatIsUnlikeThoseThatFailed` is restored, and also has three dead cranes.
  `host.TestAPerformerThatPutsOffMostPayloadsFromTheStartIsNotTakenForDead` is no longer expected to fail.
