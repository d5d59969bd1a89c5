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
`node.TestAfterAPowerCutThreeOfFiveNameTheTwoThatTheyWaitFor`.

**Tests.** `node.TestThreeAbandonedServersSaveNothingThatTheSurvivorsWouldUndo`, `node.TestWitnessesOfAnAbandonmentLetNoAbandonedReplicasGoOn`.

## Two replicas and the only witness

A server that stays away is replaced by a witness, which leaves one. Two abandoned replicas could then shut the survivor out by that witness's word. On real processes they lost all the steps that they acknowledged.

**Fix.** Replicas that restart together need a fourth server beside a seal too.

**Cost.** A site of five that has replaced a dead server, and loses power with a second missing, waits for either. The last release went on, though its manual promised that only with one missing. One replica that restarts alone [does too](emptied-servers-counted-as-the-fourth.md), while another is away.
`multiraft.TestWitnessReplacesADeadReplica` demanded that three go on, for which I had once undone this fix. Those three are in just the state of the abandoned ones, so it now demands that they wait, and that either fourth lets them go on.

**Test.** `node.TestTwoAbandonedReplicasAndTheirOnlyWitnessSaveNothingThatWouldBeUndone`.

## What no system could avoid

Take two runs. In one, a survivor is forced to go on without some servers that it cannot reach. In the other, that survivor is dead. The others get no message from it in either, so their disks and all that they hear are the same, and they do the same.

| Abandoned servers | The other run | Promised there |
| --- | --- | --- |
| Four with their disks, started while no survivor runs | A power cut from which one of a shard's five does not return | The shard goes on |
| A majority that runs, and hears no survivor | The death of a minority | The shard goes on |
| One or two that had gone on alone, started while no survivor runs | Their own restart | The shard goes on, as the operator chose |

Both histories then save steps at the same positions, and one must be given up. Three of five are not in this list, since nothing promises that they go on.

A third party could narrow this, and not close it. A record in the archive needs an archive, and servers that cannot read it must either wait, which breaks the promises above, or go on. Workers and clients need not be there,
and a server does not take their word on which history is the site's.

So the lever is the command. `--yes` confirms that the servers are stopped and their disks gone, and its answer says what happens otherwise. It now also refuses a server that any process of the site still hears, as a worker may across a cut:
`node.TestAServerThatAWorkerStillHearsCannotBeAbandoned`.

What does hold is tested by `node.TestFourAbandonedServersSaveNothingThatIsUndoneIfTheyAreEmptiedOrHearTheSurvivor`, `node.TestFourAbandonedServersThatWentOnAloneUndoNothingThatTheSurvivorSaved`
and `node.TestAbandonedServersThatWereCutOffGiveWayOnceTheyHearTheSurvivor`.
