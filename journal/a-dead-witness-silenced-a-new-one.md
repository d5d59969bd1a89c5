# Taking on a dead witness silenced a new one, and stopped its shards

- **Found by** a rerun of the real-process script for [a replacement that dies](replacement-that-dies.md). It came with the rule that [a shard keeps a witness](a-power-cut-during-a-removal.md), and was never released.
- **How it showed.** On a site of three, a server died, and so did its replacement. A fifth was added and both dead ones were removed. Sixteen shards never finished their moves, in 6 of 6 runs, and their logs had stopped.
- **Cause.** The fifth server was each shard's only witness, and was to become a replica, so the leader took the dead replacement on as a second witness. A witness that has yet to meet two of a group's servers notes nothing, since those may have gone on with its earlier disk. The fifth had met neither dead one. So it never noted that change, which needed it, and nothing is proposed behind a change.
- **Fix.** A dead server is taken on only if the live witnesses have met it. Their heartbeats already say whom they know.
- **Wrong guesses.** That a learner could not be a witness too, and that the change was never proposed: held acknowledgements made it look so.
- **Not chosen.** Letting the new witness overlook the dead one would weaken the rule against clones.
- **Cost.** Such a shard has no witness from the fifth server's promotion on.
- **Tests.** `node.TestAServerThatNeverMetADeadOneOrItsDeadReplacementTakesOver`, which failed without the fix, and a row of `placement.TestWitnesses`. The first bug had only a test of the plan, so the suite had missed this one.

## Left

A model's test run on real processes broke the rule on both sides, each in 2 of 2 runs. The causes are from reading, and each has a test that is expected to fail.

- It asks only witnesses that are well. If the fifth server restarts during its copies, the dead one is taken on meanwhile, and those shards stop until both dead servers are abandoned. An unheard witness that is not removed should count as not having met it. `placement.TestNoDeadWitnessIsTakenOnWhileOneThatNeverMetItIsAway`.
- It refuses any unmet server, though a witness minds only two. So on a site of five with an emptied disk, a shard can lose its last witness. The rule should count all of the group's unmet servers. `placement.TestTheLastWitnessIsSucceededByTheOnlyServerThatItNeverMet`.
