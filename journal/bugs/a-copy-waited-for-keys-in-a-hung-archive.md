# A copy waited for keys in a hung archive

**Found by** a model's test run on real processes, which checked [an earlier fix](keys-were-dropped-before-their-files.md). No release had it.

**How it showed.** A returning server took 46 s for its copies of 12 shards, where version 5 took 3 s.

**Cause.** Before a copy replaced a replica's keys, it fetched their files from any source, and each shard waited 15 s for the archive.

**Fix.** It asks only servers. They drop a file only after reading the archive's copy back, so one that they lack gains nothing by the wait.

**Cost.** None known.

**Tests.** `store.TestACopyWaitsForNoKeysInTheArchive` failed without the fix.
