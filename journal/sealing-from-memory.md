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

## Every pair

| Beside | Test, or why none applies |
| --- | --- |
| A power cut at any write | `store.TestACrashAtAnyWriteOfSealingFromMemoryLosesNothing` |
| Readers, feeds, copies and restarts | `store.TestJournalsAndFeedsAreTheSameWhereverSealsAndCheckpointsFall` |
| A failover, a move, a tractor, a restore, an abandonment, an archive | The seeded days. Four in five have tiny segments, which take the same path. |
| Expired history | The tests of `storage/expiry` |
| An unfinished upgrade | `test/release`, which goes back to version 6 on real processes, with segments of 64 KiB |
| The rest | No rule, verdict or row changes. |
