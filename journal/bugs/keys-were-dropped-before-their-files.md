# Replicas gave up keys before they had their files

**Found by** a model's test runs on real processes.

**How it showed.** A server caught up on the log, and the other two then went back to old disks. Every journal was whole, but keys that all three disks had held were gone, and their claims waited for good.

**Cause.** Entries stay on the tape until their segment is here. A seal discarded a generation's rows whether or not this replica had made its files, and a replay outruns the loop that makes them.
By reading, a copy replaced those rows too, though it first secures the entries that it replaces.

**Fix.** The store notes a seal whose files it lacks, and the checkpoint that would discard the rows makes them first. A repair that finds them nowhere asks for that checkpoint.
Before a copy is installed, the replica makes or fetches the files of the generations that it has rows of.

**Wrong guess.** A failure to write those files was to fail the checkpoint. But a server whose `segments/` takes no file goes on serving, so it keeps the rows, and tries again at the next.

**Cost.** A replica that catches up builds files that it might have fetched, and a copy waits for up to three generations' files. Neither was timed.

**Left.** A copy still goes ahead if a file cannot be had, and keeps no remnant of it. Claims then wait, so no key is taken for free. Rows from before the first cut are secured only as far as those three generations have them.

**Tests.** `store.TestAReplicaThatReplaysSealsMakesTheirFilesBeforeItDropsTheRows`, `store.TestACopyReplacesKeysOnlyOnceTheirFileIsHere`. Both failed without the fix.
