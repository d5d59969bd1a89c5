# `backup verify` stopped at an archive's first lost segment

**Found by** a model's test run.

**How it showed.** It failed with that one segment, and checked nothing after it. An operator learnt of one loss in each run, and not that the backup could still be restored.

**Cause.** Only a restore went on past a segment that was missing or damaged in the archive.

**Fix.** `verify` goes on too, names every such segment under `missing`, and exits 1, as it does for a file with gaps. An archive that cannot be reached still ends it.

**Cost.** A shard with a gap has only its segments' hashes checked, and not its chains.

**Test.** `backup.TestVerifyNamesEverySegmentThatTheArchiveLacks` failed without the fix.
`seeded` and the helper `verify` now demand that nothing is missing, which the error used to do.
