# A lap of the comparison ended with its first slice

**Found by** a test of sealed keys that passed without its fix. The slice that it asked for named no row.

**Cause.** A lap begins at a nil key. The scan under a table in memory used nil to mean that it was done, so it read nothing from the disk.
On a shard with under 512 rows in memory the first slice then seemed to reach the end, and its digest stops after 2,048 rows. So no later row of a quiet shard was compared.
The trail still showed a replica that had applied its log wrongly.

**Fix.** A scan from nil starts at the first key.

**Test.** `store.TestALapReachesTheLastRowOfAShardAtRest`.
