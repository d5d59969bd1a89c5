# Taking on a dead witness silenced a new one, and stopped its shards

- **Found by** a rerun of the real-process script for [a replacement that dies](replacement-that-dies.md). It came with the rule that [a shard keeps a witness](a-power-cut-during-a-removal.md), and was never released.
- **How it showed.** On a site of three, a server died, and so did its replacement. A fifth was added and both dead ones were removed. Sixteen shards never finished their moves, in 6 of 6 runs, and their logs had stopped.
- **Cause.** The fifth server was each shard's only witness, and was to become a replica, so the leader took the dead replacement on as a second witness. A witness that has yet to meet two of a group's servers notes nothing, since those may have gone on with its earlier disk. The fifth had met neither dead one. So it never noted that change, which needed it, and nothing is proposed behind a change.
- **Fix.** A dead server is taken on only if the live witnesses have met it. Their heartbeats already say whom they know.
- **Wrong guesses.** That a learner could not be a witness too, and that the change was never proposed: held acknowledgements made it look so.
- **Not chosen.** Letting the new witness overlook the dead one would weaken the rule against clones.
- **Cost.** Such a shard has no witness from the fifth server's promotion on.
- **Tests.** `node.TestAServerThatNeverMetADeadOneOrItsDeadReplacementTakesOver`, which failed without the fix, and a row of `placement.TestWitnesses`. The first bug had only a test of the plan, so the suite had missed this one.

## The first fix was wrong on both sides

**Found by** a model's test run on real processes.

| How it showed | Cause |
| --- | --- |
| The fifth server restarted during its copies. The dead one was taken on meanwhile, and sixteen shards stopped as before. | The rule asked only witnesses that were well. |
| On a site of five, one server died, a second was emptied, and a third died. Two shards were left with no witness, and after a power cut they waited for the first. | The rule refused any unmet server, though a witness minds only two. |

- **Fix.** The rule now counts as the witness does. A dead server is refused if a witness has met neither it nor some other server of the group. A witness that is not heard has met nobody, unless it was removed and so cannot come back.
  A server that is well is never refused, since it will soon be met. Otherwise a dead witness would keep out its live successor.
- **Cost.** A successor is taken on only once the last witness is heard again. That witness cannot be promoted earlier.
- **Tests.** `placement.TestNoDeadWitnessIsTakenOnWhileOneThatNeverMetItIsAway`, `placement.TestTheLastWitnessIsSucceededByTheOnlyServerThatItNeverMet` and four rows of `placement.TestWitnesses`.
  One row had demanded the second fault, and now has two unmet servers. Both cases failed on real processes without the fix, and passed with it.
