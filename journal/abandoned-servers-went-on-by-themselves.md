# Abandoned servers went on by themselves

**Found by** a model's reading of the code, and shown by tests of whole sites. Abandoned servers were switched on while the survivors' replicas were away. They acknowledged steps, which the survivors' history later replaced.

**Cause.** There were two.

- Three of five servers could come back from a power cut alone, if they held all three replicas. That is also what three abandoned servers look like.
- A forced recovery told only the replicas. Two abandoned ones could go on by the word of witnesses that had taken part in the abandonment.

**Fix.** Replicas that restart together need the answer of a fourth server, which may be any if the witnesses are away. A forced group tells every server of the site its new position, as it tells a witness.
Its leader repeats that to any that missed it. Telling only at the leader's next tick, my first form, was too late for a survivor that died at once.

**Cost.** A site of five that loses power while two servers are dead now waits for one of them, or for `abandon`. Each server stores one record for each forced group.

**Tests.** `node.TestThreeAbandonedServersSaveNothingThatTheSurvivorsWouldUndo`, `node.TestWitnessesOfAnAbandonmentLetNoAbandonedReplicasGoOn`.

**What is left.** Four servers that all missed the abandonment can still go on, as can two replicas and a group's only witness, and abandoned servers that were never stopped. Nothing that they can hear differs from a site whose other servers are dead,
and such a site is promised to go on.
