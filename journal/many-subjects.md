# Ten times the subjects

## Problem

With 2 million subjects in place of 200,000, three servers saved 71,000 steps a second in place of 269,000, at 148 µs of CPU a step in place of 28.
Three costs grew with the number of subjects, and each hid the next:

1. A server cached 245,000 heads, so most steps read Pebble on all three replicas: 30% of a server.
2. A checkpoint read and rewrote the heads that it touched. They are spread over the whole shard, so that cost about as much as all of its heads, and Pebble
   then merged them again: 25% once the first was gone.
3. Each collection marked ten times the awake subjects, but came as often: 28% once the first two were gone.

All figures are from `tessel bench --local --server-cores 4` on 16 cores of a 32-core AMD EPYC virtual machine, with 8,192 in flight unless a rate is given.
"Busy" means that other work overloaded the remaining cores, so only large effects count. "Store alone" is `BenchmarkLayout` in `internal/storage/store`, with
12 shards and the builds run at the same time on the busy machine. No run had an error or a wrong answer.

## Kept

| Change | Measured |
| --- | --- |
| `cache_mib` sizes the caches from the machine's memory (1ae8011) | With the host's cap lifted too: 71,000 to 216,000/s, and 148 to 49 µs. One run each. |
| A checkpoint appends its changes to heads to a **slip**, and slips are filed in bulk (d168997) | Busy, 2 million subjects: 59 µs before, 47 and 52 after. At 200,000, checkpoints and merges fell from 16% to 12% of a profile, leaving out the tape's writes. |
| Pebble's base level holds 32 MiB, not 256 (the same commit) | Store alone, 2 million subjects, merging for each step: 1.17 µs at 256 MiB, 0.71 at 32 and 0.94 at 8. One run each. |
| A heap past 1 GiB gets room in proportion, and huge pages (13f634f) | Busy, in its first form: 52 to 32 µs, one run each. It costs about 1 GB. |
| A filing that amends many heads writes them all in place of the old ones (fa42aab) | Store alone, 2 million subjects: 5.89 and 5.91 µs a step, to 5.42 and 5.47. |

The last four together, on a quiet machine, three runs of each build in turn. The first build has `cache_mib` already.

| | 2d3f56f | With the four |
| --- | --- | --- |
| 200,000 subjects: steps a second | 312,000, 412,000, 373,000 | 407,000, 413,000, 374,000 |
| CPU for each | 31.5, 23.9, 26.2 µs | 23.7, 23.4, 24.6 µs |
| A server's peak memory | 696, 656, 658 MiB | 688, 679, 664 MiB |
| 2 million subjects: steps a second | 164,000, 216,000, 210,000 | 275,000, 300,000, 345,000 |
| CPU for each | 66.4, 50.0, 51.7 µs | 33.6, 32.5, 27.1 µs |
| A server's peak memory | 1.6 to 1.7 GiB | 2.8 GiB |
| 2 million subjects at 50,000/s: the worst window's p99 | 9.4, 10.6, 9.9 ms | 7.0, 7.5, 7.3 ms |

At 200,000 subjects the whole path shows no gain beyond its noise. The store alone went from 4.22 and 4.34 µs a step to 3.51 and 3.54, and from 385 bytes
written to 371. Reading costs about what it did: loading a subject took 58 and 79 µs before and 74 and 75 after, or 721 and 782 against 626 and 636 with nothing cached.
With 131,072 in flight and a server killed, the peak was 877 MiB before and 878 after, in one busy run each.

## Why slips

Filing costs in proportion to a shard's subjects, so it waits until slips have gathered in the same proportion. Each step's share then stays the same,
until `cache_mib` or the limit of 32 slips is reached. Slips never change, so a reader needs no lock and no older version.
They cost a second flush for each checkpoint, and a start reads them all.

Not built:

- **All heads in memory, and none in Pebble.** Memory would have no bound, and a table that changes cannot give a reader the shard at one moment.
- **Rebuilding slips from the tapes.** A start would read all that was saved since the last filing, which is gigabytes.
- **Slips as rows in Pebble.** It would merge them as it did the heads.

## Wrong guesses

- I took Pebble's `IngestAndExcise` to be atomic for readers. A new iterator can see the old span gone before it sees the new one. The test that compares a shard
  with a twin found a head missing. Readers now keep the old database meanwhile, and `TestHeadsCanBeReadThroughoutAFiling` failed ten times of ten without that.
- The collector's room first followed Go's count of scanned bytes. That includes garbage, so room fed on itself: a live heap of 755 MB got a goal of 2.6 GB,
  and a server peaked at 3.7 GiB. It follows the live heap now.
- A copy first filed its shard's slips. A backup holds every shard still while copies begin, so a copy now carries them.
- I expected small checkpoints to end the merges. They still span the tables `H` and `n`, which have a row for each subject. Hence the smaller base level.

## What is left

A step still costs about a third more with 2 million subjects: 27.4 µs against 20.0 in one pair of runs at fa42aab, which saved 343,000 and 475,000 a second.
Merging and filing were 7% of that profile, and collecting 5%. The rest is probably misses of the processor's caches, and more chunks for the same entries.

Applying was left as it was. It is a quarter of a server at 200,000 subjects, in parts that are each small:

| Part | Share of a server | Idea, not built |
| --- | --- | --- |
| Writing the entry and its lane's row to memory | 7% | None |
| Hashing | 6% | Two entries at once, which needs assembly. |
| Decoding and checking the form | 6% | Reading a plain append in place. It would be a second decoder, whose verdicts must never differ from the first's. |
| Finding the head and checking against it | 4% | A cached head of one cache line, not two. |

Writing the tapes takes another 3 to 10%, much of it the first touch of each page of the page cache in a virtual machine. `O_DIRECT` would avoid that,
but every subject that wakes after a failover would then wait for the disk. It was not tried.
