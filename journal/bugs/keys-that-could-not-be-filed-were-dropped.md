# Keys whose files could not be written were dropped all the same

**Found by** a model's reading of [an earlier fix](keys-were-dropped-before-their-files.md), and shown by a test in memory. Real processes did not run it.

**Cause.** A replica that cannot write a generation's files keeps its rows. Only its memory said so, and after a restart the next seal discarded them. That cost one of three copies.

**Fix.** A start looks for the rows of sealed generations, and the next checkpoint makes their files.

**What failed.** The test still failed then. A checkpoint kept only the rows that were on the disk already, and left out those in memory, restart or not. It now writes those too.

**Cost.** A start makes one empty scan for each sealed generation. It was not timed.

**Test.** `store.TestKeysWhoseFilesCouldNotBeWrittenAreFiledAfterARestart`, which failed without the fix.
