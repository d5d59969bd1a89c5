# A damaged end of the log passed for a torn write

**Found** by a reading of the code, and shown by a model on real processes. A step was saved on two servers. On both, a bit of the last batch was flipped, or the file was cut or deleted. The step vanished, and the status was well.

**Cause.** Nothing but the log said how far the log went.

**Fix.** The file `reach` holds the flushed position and the two newest segments, with their sizes. The position is written before a flush counts, and is flushed within 250 ms.
The segments are flushed before the newer is used. A log that falls short of it is set aside, so its replicas know that they forgot. Segments of version 2 require the file.

**Cost.** One cached write of 12 bytes for each flush, four small flushes a second while the log is busy, and one for each segment. `BenchmarkFlush` of 4 KiB gave 221 to 352 µs against 246 to 379 before, in three runs each on a loaded machine, which shows only that it is lost in that noise.
One bad bit in a last batch now costs a server a catch-up.

**Test.** `wal.TestAFlushedEndThatIsSpoiledIsNeverTakenForATornWrite`, which failed without the fix.

**Rejected.** A seal inside the segment would mix cached writes with direct ones. Counting every bad tail as a loss would stop shards after an ordinary power cut.

## The last 250 ms

A batch that was flushed just before a power cut, and then lost a sector, still left the same bytes as one that the cut tore. A second flush had been turned down, since its record is open to the same damage.
That was a mistake: a damaged `reach` is reported as damage.

**Fix.** The position is flushed before the batch counts. The test above no longer leaves out a flipped bit or zeros straight after a power cut.

**Cost.** A second flush for every batch, until [a copy took its place](../one-flush.md). `BenchmarkFlush`, in three runs of each build in turn on a heavily loaded machine, in µs:

| Batch | One flush | Two |
| --- | --- | --- |
| 4 KiB | 548, 570, 464 | 1,062, 804, 964 |
| 256 KiB | 1,401, 2,117, 1,121 | 1,958, 3,378, 1,803 |

`tessel bench --local --server-cores 4 --warmup 2s --duration 5s`, likewise, on a quiet machine of 32 cores. No answer was wrong.

| | One flush | Two |
| --- | --- | --- |
| One caller: the median, ms | 0.74, 0.74, 0.74 | 1.26, 1.06, 1.26 |
| Its p99 | 1.6, 1.3, 1.5 | 3.2, 2.5, 4.7 |
| 16,384 callers: thousands of steps a second | 360, 448, 439 | 398, 417, 391 |
