# A new server was paired with a dead witness, and its shards stopped

- **Found by** a model's test run on real processes. Version 3 does not have it.
- **How it showed.** On a site of five, one server was drained, two died, and a sixth was added. Five shards were not repaired. When the drained server then restarted, they stopped for good. Nothing was lost.
- **Cause.** A drained witness and a dead one ranked alike, so the leader could keep the dead one beside the new server. That had met neither it nor the dead replica, so it noted nothing, and the change could never be saved.
  The [earlier rule](a-dead-witness-silenced-a-new-one.md) covered only a dead server that is taken on, and not one that is kept.
- **Fix.** A witness that is away, and that some well server has never met, is replaced first and alone. If the successor would note nothing even so, both witnesses stay.
  On real processes those shards were then repaired, and saved through a pause and a restart of the drained server.
- **Not chosen.** Ranking a witness that is heard before a silent one fails if the drained one is silent just then. It also lets two new servers come in at once, and neither answers while the dead one is a witness.
- **Cost.** Replacing both witnesses can take two changes.
- **Tests.** `placement.TestTwoNewServersReplaceADeadWitnessBeforeADrainedOne`, and two rows of `placement.TestWitnesses`. Two new servers at once, and two unmet witnesses, were tried only in those.
