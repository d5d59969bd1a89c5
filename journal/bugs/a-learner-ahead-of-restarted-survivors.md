# A second abandonment was refused if a learner was ahead

**Found by** killing every server while a site grew back after an abandonment: 2 of 12 runs on real processes.

**How it showed.** With every server running, the status said to abandon again, and the command answered `no server was named, and none knows of a lost entry`.

**Cause.** A leader sends an entry before it has flushed it, so a learner can have the longest log. The voter then left the shard to the learner.
The learner asked whether it was itself a [restarted survivor](a-halted-history-lived-on-in-removed-servers.md), and it was none.

**Fix.** Whoever judges goes by the survey: the latest membership that any answer knows has under three voters, and they all say that they have restarted.
The learner then goes on as a voter, with the survivors. Two replicas can now both offer to go on with logs of different lengths, if the survivor's map lacks the learner's server. So the command takes the offer that keeps most, where it went by name.

**Not taken.** The voter could pass over learners, which cannot lead. But if its disk is old, the learner has the only copy of saved steps.
An answer could carry a flag for the wait, but that is a new field on the wire for something that the answers already show.

**Test.** `TestRestartedSurvivorsGoOnFromALearnerThatIsAhead` failed in all eight cases. `TestAGroupThatAsksToBeForcedAgainCanBe` cuts the power during the promotions: 22 of 60 seeds failed, and none of 1,600 with the fix.
