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

**Left.** Nothing looks for keys that an earlier release left out of a generation.
