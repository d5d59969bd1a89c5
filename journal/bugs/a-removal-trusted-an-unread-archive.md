# A removal gave up the last copies of keys for an archive that nobody read

**Found by** a model's test runs on real processes.

**How it showed.** The archive's folder was gone, and three servers were replaced by three with a limit on local history. Each removal ended as safe. No server then had the files of keys, and claims waited for good.
It happened with a folder that was never confirmed, too.

**Cause.** A server drops a segment only after reading the archive's copy. But a former holder deletes all of a shard's on the word of its replicas, and they went by the log's count of archived segments.

**Fix.** Before a replica gives that word, it asks the former holders for each archived segment that it does without. If one has it, the replica reads the archive's copy back, and looks for the mark and the confirmation.

**Other design, not built.** Fetching those segments would let the removal end while the archive fails, but could fill a small disk.

**Cost.** Such a removal waits while the archive fails. Each of three replicas reads back what a former holder has past their limit, and asks it once for each archived segment.

**Left.** A replica that runs version 5 gives its word as before. One of version 6 among the three is enough.

**Test.** `archiver.TestARemovalWaitsUntilTheArchivesCopiesAreReadBack` failed without the fix.
