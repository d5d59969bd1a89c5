# The journal's layout on disk

## Problem

The first store gave each entry a Pebble key, and wrote a lane's row with each step. At 50,000 events/s a third of the
servers' CPU went to applying and a tenth to compaction, and the peak was about 110,000/s. The target of 400,000/s
leaves the store about 2 µs a step.

## Layouts built

- **Keys** (last in 3e91ba9): one Pebble key for each entry.
- **Tapes** (measured at 26226e5, kept): writes stay in memory until a shard's checkpoint, which appends its entries to a file by subject
  and hands Pebble one finished table of rows and heads. `docs/internals/storage-format.md` has the details.

## Numbers

`BenchmarkLayout` in `internal/storage/store`, with the same files on both commits: 24 shards, 200,000 subjects with uneven traffic, 4,096 lanes,
200 random bytes an event, batches of 50, 4 cores. CPU includes all background work. The store is several times larger than the process,
but the page cache had no limit while saving. For "uncached" the store was reopened and its files dropped from the page cache.

8 million steps on a quiet virtual machine (AMD EPYC), median of three runs:

| | Keys | Tapes |
| --- | --- | --- |
| CPU for each step | 24.1 µs (22.1 to 25.2) | 4.9 µs (3.8 to 5.2) |
| Steps a second, one goroutine applying | 124,000 | 479,000 |
| p99.9 of one batch | 2.3 ms | 0.34 ms |
| Bytes written for each step | 1,954 | 394 |
| Bytes on disk for each step | 290 | 339 |
| Peak memory of the process | 475 MiB | 485 MiB |
| Load a subject, uncached / cached | 531 / 91 µs | 702 / 107 µs |
| A hot history (55,000 entries) | 91 / 62 ms | 87 / 61 ms |
| A cold history (about 9 entries) | 186 / 59 µs | 205 / 61 µs |
| Copy a shard | 745 / 705 ms | 269 / 247 ms |

One run each on a busy machine, so the times are rough:

| | Keys | Tapes |
| --- | --- | --- |
| 30 million steps (9 to 10 GB): CPU, and bytes written | 30.7 µs, 2,947 | 5.4 µs, 406 |
| The same: load, uncached / cached | 2,151 / 364 µs | 1,893 / 261 µs |
| The same: a cold history | 279 / 124 µs | 811 / 265 µs |
| The same: copy a shard, uncached | 2.1 s | 1.1 s |
| Ids that the caller chose, 4 million steps | 37 µs | 10 µs |
| 2 million subjects, 3 million steps | 57 µs, 876 MiB | 18 µs, 866 MiB |

With tapes, a subject of 10 million entries loaded in 0.49 ms uncached, and one of 10,000 in 0.32 ms. A page from anywhere in the long one took 0.75 ms.

The whole path, `tessel bench --local --server-cores 4` on the quiet machine, three runs each, with no error or wrong answer. The later commit also
has some work on the client and the host, so not all of the gain is the layout's.

| | 3e91ba9 | 26226e5 |
| --- | --- | --- |
| 50,000/s for 20 s: p99 | 51, 31, 26 ms | 7.1, 7.0, 6.9 ms |
| The same: CPU for each event, over three servers | 180, 169, 172 µs | 107, 108, 105 µs |
| Peak, 8,192 in flight for 12 s | 100,000, 112,000, 118,000 /s | 256,000, 274,000, 307,000 /s |
| The same: a server's peak memory | 911, 905, 854 MiB | 713, 697, 708 MiB |

## Why tapes

They save five times as cheaply, and their writes hardly grow with the store. They take a sixth more disk, since nothing compresses them; events
that compress well would widen that. They are worse for a cold subject's history, which may need a read for each entry.

## Choices within it

- **Shards write checkpoints in turn**, the largest first. Each is half full on average, so a round covers twice the memory.
- **A head lists its last 16 chunks**, and only a full list becomes a row. A row for each chunk would be one for most entries of a cold
  subject. Back pointers would make a reader walk from the head, one read after another. Neither was built.
- **Files are not merged.** That would write each entry again to speed up cold reads. It was not tried. Instead a subject whose tail spans a minute
  takes a snapshot after 16 entries, not 256, which bounds the reads of a load. Its effect on an uncached load was not measured.
- **Queues.** A scan used to walk every deleted row of a queue, so one subject that messaged itself took 1.3 s for 10,000 messages and 7 s for 20,000.
  Now rows that come and go between checkpoints never reach Pebble, and a run of dead rows on disk is walked once and noted. On a very busy machine 10,000, 20,000 and
  40,000 messages took 2.8, 5.8 and 13.8 s of CPU. `TestScansDoNotSlowWithTraffic` counts the rows walked.

## Wrong guesses

- I expected 2 µs a step once Pebble was out of the way, and got about 5. Four lookups in Go maps took 1.5 µs, in misses of the processor's
  cache. Flat tables fetched ahead took a step from 5.5 and 5.9 µs to 4.5 and 4.4 µs, side by side. What remains is spread out: those fetches, hashing,
  decoding, file writes and the rows of each checkpoint.
- Keeping a subject's row in its head saves one of two lookups, but took 2 million subjects only from 22 to 18 µs.
- I took it that a read cannot tell whether the disk already has the checkpoint that is still in memory. That holds for rows, but entries were seen twice.
  The test that compares a shard with a twin that keeps writing checkpoints found it.

## Won later

Each shard keeps a row for each lane that reaches it. With 170 lanes a shard in place of 4,096, as if clients kept lanes by shard, a step took 4.0 µs against 4.5.
The Go client [now does so](memory-waits.md#kept).
