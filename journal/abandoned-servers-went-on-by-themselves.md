# Abandoned servers went on by themselves

**Found by** a model's reading of the code, and shown by tests of whole sites. Abandoned servers were switched on while the survivors' replicas were away. They acknowledged steps, which the survivors' history later replaced.

**Cause.** There were two.

- Three of five servers could come back from a power cut alone, if they held all three replicas. That is also what three abandoned servers look like.
- A forced recovery told only the replicas. Two abandoned ones could go on by the word of witnesses that had taken part in the abandonment.

**Fix.** Replicas that restart together need the answer of a fourth server, which may be any if the witnesses are away. A forced group tells every server of the site its new position, as it tells a witness.
Its leader repeats that to any that missed it. Telling only at the leader's next tick, my first form, was too late for a survivor that died at once.

**Cost.** A site of five that loses power while two servers are dead now waits for one of them, or for `abandon`. Each server stores one record for each forced group.

That breaks no promise: the manual at 72dbc1e promised a return with one server missing, though its table of witnesses implied that a shard could do without both of those.
On real processes with two of five missing after a power cut, that release served 15 of 30 subjects if both had died earlier, and 27 if one had. Today's serves 0 and 15. Both name the two in the status.
Shards that were [left with no witness](a-power-cut-during-a-removal.md) wait for both, as they did then. `node.TestAfterAPowerCutThreeOfFiveNameTheTwoThatTheyWaitFor`.

**Tests.** `node.TestThreeAbandonedServersSaveNothingThatTheSurvivorsWouldUndo`, `node.TestWitnessesOfAnAbandonmentLetNoAbandonedReplicasGoOn`.

**What is left.** Four servers that all missed the abandonment can still go on, as can two replicas and a group's only witness, and abandoned servers that were never stopped. Nothing that they can hear differs from a site whose other servers are dead,
and such a site is promised to go on, if only one is missing.

The first two are a known issue. On real processes they lost 14 of 30 and 15 of 15 acknowledged steps.

| Case | Test | What a fix would need |
| --- | --- | --- |
| Four servers | `node.TestFourAbandonedServersSaveNothingThatTheSurvivorWouldUndo` | Their disks and all that they hear are those of a power cut with one server missing. So either that waits for an operator too, or a record of abandonments is kept outside the site and read at each start. |
| Two replicas and the only witness | `node.TestTwoAbandonedReplicasAndTheirOnlyWitnessSaveNothingThatWouldBeUndone` | Asking for a fourth server beside a seal too, in `tooFewAnswered` and `answered`. I tried it, and this test passed. But `multiraft.TestWitnessReplacesADeadReplica` then fails: a group that has replaced a dead replica must come back from a power cut with one more missing, as it did in the last release. The three cannot tell the two cases apart, so I undid it. |
