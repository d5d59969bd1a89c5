# A host took a subject whose unsettled action it lacked

**Found** by a model's test run on real processes. After a rollback the old worker took six subjects with open commitments to a newer action. They stayed there after a newer worker came, and status was well.

**Cause.** With no reader, the leader offers a subject to any host and relies on it to refuse. The host checked the journal's events, and not the unsettled actions.

**Fix.** A load checks both, so the subject stays vacant, status warns, and the first host that reads it has it. That also covers a newer version of an action's payload.

**Cost.** Such a subject refuses requests meanwhile, as the manual says. Before, it took them.

**Test.** `node.TestASubjectWaitsForAHostThatKnowsItsUnsettledAction`.
