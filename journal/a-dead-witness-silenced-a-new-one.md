# Taking on a dead witness silenced a new one, and stopped its shards

- **Found by** a rerun of the real-process script for [a replacement that dies](replacement-that-dies.md). It came with the rule that [a shard keeps a witness](a-power-cut-during-a-removal.md), and was never released.
- **How it showed.** On a site of three, a server died, and so did its replacement. A fifth was added and both dead ones were removed. Sixteen shards never finished their moves, in 6 of 6 runs, and their logs had stopped.
- **Cause.** The fifth server was each shard's only witness, and was to become a replica, so the leader took the dead replacement on as a second witness. A witness that has yet to meet two of a group's servers notes nothing, since those may have gone on with its earlier disk. The fifth had met neither dead one. So it never noted that change, which needed it, and nothing is proposed behind a change.
- **Fix.** A dead server is taken on only if the live witnesses have met it. Their heartbeats already say whom they know.
- **Wrong guesses.** That a learner could not be a witness too, and that the change was never proposed: held acknowledgements made it look so.
- **Not chosen.** Letting the new witness overlook the dead one would weaken the rule against clones.
- **Cost.** Such a shard has no witness from the fifth server's promotion on. It is on its way to a site of three, which has none.
- **Tests.** `node.TestAServerThatNeverMetADeadOneOrItsDeadReplacementTakesOver`, which failed without the fix, and a row of `placement.TestWitnesses`. The first bug had only a test of the plan, so the suite had missed this one.
