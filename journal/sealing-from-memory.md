# Sealing from memory

## The problem

At the peak of commitments, checkpoints and sealing took 19% of three servers' CPU, as much as applying. An entry was written three times on each replica: to the Raft log, to the entry log, and two or three seconds later to a segment.
The entry log was 40% of the bytes, and was read back once, only to be sorted again. The same load kept 156,000 commitments a second on a disk and 191,000 in `tmpfs`, since those writes also hold up the log's flushes.

Short runs hid part of this. Sealing gave way to callers down to twice the intake of the last half minute, so after 14 s one run had made 11 segments and had 1.3 GB waiting.

## Options

| Option | Verdict |
| --- | --- |
| The leader cuts, and each replica's checkpoint is that segment | A new field, and a checkpoint that counts on a seal which comes later in the log. No. |
| The entry log takes the layout of a segment, and is renamed | Checkpoints fall differently on each replica, so it would seldom match. No. |
| Compress the entry log | A tenth of the bytes, for more CPU. No. |
| The leader sends the file | It saves two compressions, costs as much on the links, and no longer compares the replicas. No. |
| Seal first, from whatever is in memory and on the entry log. Then write a checkpoint that leaves out what the file has. | Chosen. |

[An earlier study](packed-proposals.md) turned this down because checkpoints differ between replicas, and segments must not. But a segment is a range of entries' numbers, and each replica can make it from wherever it has them.
Only the order has to change, and that is each replica's own affair. If sealing is late, a checkpoint comes first, as before.

No format changes. A head lists the entries that were left out as a chunk before the entry log's front, and every release looks in the segments for those. Such a checkpoint also moves the front, which used to be a second change of the database.

## What it took

- **Promptness.** Whatever arrives between the cut and the checkpoint goes on the entry log. Sealing looked at its shards twice a second, one after another. It now hears of each seal, and tends four shards at a time.
- **No more giving way in a burst.** Work that is put off now costs more, so the least rate follows the last second too.
- **Room.** A checkpoint waits for a seal that is near, until the shards hold 168 MiB in place of 112.
- **Smaller segments on a site of three.** Its 24 shards hold about 9 MiB each when memory is short, so segments have 8 to 10 MiB of entries where they had 16 to 23. A server with fewer shards has larger ones.

## What it gave

`tessel bench --local --server-cores 4 --warmup 3s --seed 4409 --concurrency 16384`, for 14 s of commitments and 12 of steps, in turn on a machine of its own. That machine's host was busy, and one build varied by half.
The earlier build puts most of its sealing off in a run so short, and the later puts none off. Bytes are what the disk counted over 4 s.

| | Before | After | With 200 MiB in place of 112 | With followers that gather 256 KiB in place of 32 |
| --- | --- | --- | --- | --- |
| Commitments, thousands a second | 117, 109, 165 | 136, 129, 158 | 130, 129, 192 | 135, 116, 185 |
| CPU for each, µs | 88, 92, 63 | 76, 79, 65 | 80, 81, 55 | 76, 90, 56 |
| p99, ms | 442, 509, 249 | 333, 389, 391 | 501, 505, 268 | 509, 659, 241 |
| KB written for each | 4.6, 4.5, 4.9 | 3.4, 3.7, 3.7 | 3.6, 3.3, 3.4 | 4.1, 3.4, 3.4 |
| Steps, thousands a second | 342, 396 | 349, 406 | | |
| KB written for each | 2.6, 2.8 | 2.3, 2.2 | | |

**The bytes are sure, and the gain in rate is within the noise.** The last two columns showed nothing either, and were not kept. A server's peak memory was 1.3 to 1.6 GB, against 1.2 to 1.5.

On a quieter machine, with the same two builds:

| | Before | After |
| --- | --- | --- |
| Commitments held for 40 s, one run: a second; CPU for each; p99 | 142,000; 72 µs; 350 ms | 151,000; 69 µs; 354 ms |
| Written at its end; a server's peak memory | 724 MB/s; 1.54 GB | 499 MB/s; 1.75 GB |
| 50,000 steps a second for 10 s: p99, ms | 5.8, 4.9, 4.9 | 7.3, 6.6, 6.4 |
| The same: p99.9, ms | 15, 8, 9 | 22, 17, 12 |
| The same: CPU for each, µs | 130, 122, 126 | 131, 128, 131 |

**The calm site's tail was worse in all three runs.** By the sums those 10 s end before the earlier build's first seal, and hold the later one's first round, so they overstate it. They do not show that it is nothing.
Do this first: time both for 60 s, and if the gap stays, let a server with little intake seal one shard at a time, in place of four.

With counters on a loaded machine, 74 to 79% of the entries of a 15 s run never reached the entry log, and about nine in ten after the first round. In that round all shards fill at once, so most write a checkpoint first.
Followers then stopped working out a sum that only a differing file needs. That was not timed; the hash that it used was 0.9% of the servers' CPU with commitments, and 1.5% with steps, and leaders keep half of it.

## What stands in the way

One profile of each on that machine, in shares of the three servers:

| | Commitments | Steps |
| --- | --- | --- |
| Applying | 27% | 18% |
| Making segments, and reading them back | 10% | 17% |
| Writing their files | 2% | 4% |
| Checkpoints | 6% | 7% |

- **Applying has no peak.** Its sixteen largest functions are 11 of the 27, and none is over 1.6. A window of 24 commands in place of 8 gave 6.3 to 6.6 µs a commitment in `BenchmarkLayout`, against 5.4 to 6.9.
  [Flat types for the rules](flat-records.md) are still the one large step. Messages, timers, long actions and deadlines are as flat: applying is 8 to 14% of their profiles in `test/cost`, and was left alone.
- **Sealing is mostly MinLZ and SHA-256, three times.** Followers could skip the file's hash if the leader also logged a quick one, for about 1.5% with steps. That needs a new field.
- **Each cycle makes about seven files and eleven flushes.** Finding inodes alone was over 1% on a file system with no journal.
- **Unpacking a proposal allocates it afresh on each replica,** which is perhaps 1%. Its memory could be used again, but no test yet proves that a machine keeps no pointer into a batch. Write that test first.
- **The Raft log writes each batch of under 124 KiB twice.** By the sums that is most of the 0.7 KB a commitment that the files do not account for. It was not counted.

## Every pair

| Beside | Test, or why none applies |
| --- | --- |
| A power cut at any write | `store.TestACrashAtAnyWriteOfSealingFromMemoryLosesNothing` |
| Readers, feeds, copies and restarts | `store.TestJournalsAndFeedsAreTheSameWhereverSealsAndCheckpointsFall` |
| A failover, a move, a tractor, a restore, an abandonment, an archive | The seeded days. Four in five have tiny segments, which take the same path. |
| Expired history | The tests of `storage/expiry` |
| An unfinished upgrade | `test/release`, which goes back to version 6 on real processes, with segments of 64 KiB |
| The rest | No rule, verdict or row changes. |
