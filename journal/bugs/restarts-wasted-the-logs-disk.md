# Restarts wasted the log's disk

**Found** by a model's test on real processes: 50 restarts, with 10 MB of steps between them, took a log from 93 to 896 MiB.

**Cause.** Each start abandons the segment in use. The second segment of a run was made at full size, and trimming counts only what was written.

**Fix.** A new segment is no larger than what this run has written. The disk's interface cannot truncate a file, so the old ones stay as they are.

**Cost.** A busy server makes about twelve small segments after a start, before they are of full size again.

**Test.** `wal.TestRestartsTakeLittleRoom`, which failed without the fix.
