# A leader's comparison hid live rows from it

**Found by** a model's test of the store against a sorted map, and then shown on real processes in two ways.

**How it showed.** A leader missed a report that was waiting, so it alone put the commitment in doubt, and its shard stopped in a dispute.
When it befell two leaders in turn, both left the same used keys out of a sealed generation, and those actions ran again.

**Cause.** A memtable notes a long run of dead rows as a gap, which later scans skip. The scan that chooses a slice to compare crosses tables,
and such a scan may pass over the unordered tables of the memtable below, while that one's checkpoint is written. It noted gaps over those live rows too.

**Fix.** Only a scan within one table notes gaps. One function, `memtable.InOneTable`, now says which scans see every row.
A scan up to the very end of an unordered table counts as one of them, as it already did for small tables.

**Cost.** The choice of a slice, about every 10 s, may walk dead rows that an earlier choice walked. That was not measured.

**Why tests missed it.** The store's test against a map never scanned across tables, wrote no long runs, and never held a checkpoint half way.

**Tests.** `store.TestScansAcrossTablesHideNoRowsThroughSlowCheckpointsCopiesAndPowerCuts` does all three. Each of its six seeds failed without the fix.

**Keys that were left out.** The fix did not put those back. Now the first batch of format 6 marks each shard that has keys, and its leader repeats the claim of each of its commitments that holds one.
Where the row is, that changes nothing. The log has the progress, so a new leader goes on from there.

An abandonment's sweep was not used as it is. There every key's shard reads every subject's shard, and here all shards need it at once. So each reads only its own commitments, at a bounded rate.

That costs a reading of the shard's history and two logged commands for each key, once. It was not timed.
A key can still be granted again before the check comes to it, and the check waits at history that cannot be read. A listing by such a key may still lack its commitment.
`archiver.TestTheFinishPutsBackKeysThatVersionFiveLeftOut` failed without it.
