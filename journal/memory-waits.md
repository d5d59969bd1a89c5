# Waiting for memory

## Problem

At peak a step cost 31 to 35 µs on a quiet machine, in a profile with no function above 4%. The aim was twice the rate.
This reached 1.3 times.

All figures are from `tessel bench --local --server-cores 4` on 16 cores of a 32-core AMD EPYC virtual machine, in runs of 4 to 8 s.
Other work kept the remaining cores and the disk busy, so the same build gave 195,000 to 234,000/s here and 316,000 to 350,000/s when quiet.
Only runs side by side can be compared.

A small program gave the clue. On that machine, at that load:

| Access | Time |
| --- | --- |
| One load that depends on the last, in 64 to 512 MiB | 190 to 210 ns |
| A line that another core has just written | 37 to 57 ns for four of eleven cores, about 250 ns for the rest |
| Independent loads in the same memory | 8 to 11 ns each |

A step followed dozens of pointers, one after another, and passed between four goroutines.

## Kept

| Change | Measured |
| --- | --- |
| A lane serves one range of subjects, so a shard keeps rows only for its own | One pair showed nothing: 41.6 and 41.7 µs. Looking lanes up fell from 2.6% to 0.6% of the profile. |
| Wherever steps queue, those next in line are fetched, one pointer deeper as they move up. The client sorts a batch by shard. Tags index a window in place of a map. | 39.1 to 36.2 µs, one run each with the data in memory. Answering fell from 7.7% to 4.4% of the profile. |
| A request is decoded into three allocations, not five. Counts of what began and what ended are in different cache lines. | With the rows above, 45.0 to 32.0 µs in one pair. |
| A flight keeps a few numbers and its receipt, not its decoded entry, which was 13% of all bytes allocated. The store fetches the block that it will write. | 36.1 to 33.7 µs in one pair, whose rate fell from 249,000 to 238,000/s under the profiler. |
| With two peers, a flush is not held for other leaders' entries (last held in b915c3b) | At 50,000/s: p50 4.2, 4.4, 4.4 to 2.9, 2.6, 3.0 ms; p99 9.5, 8.0, 8.9 to 9.5, 6.5, 7.2 ms. It costs CPU: 85, 89, 87 to 116, 104, 118 µs. At peak, 275,000 to 284,000/s held and 268,000 to 295,000/s not. |

Runs in turn. The later commit also has the site's feed and other work on consensus, and the load generator builds its names in place of looking them up.

| | e93689d | 3044591 |
| --- | --- | --- |
| 8,192 in flight: steps a second | 219,000, 195,000, 198,000 | 272,000, 264,000, 270,000 |
| CPU for each | 44.8, 51.3, 49.8 µs | 36.0, 37.7, 36.3 µs |
| A server's peak memory | 765, 735, 736 MiB | 665, 646, 656 MiB |
| 50,000/s: p50 | 3.0, 3.5, 2.6 ms | 2.9, 3.2, 2.7 ms |
| p99 | 12.2, 11.6, 7.9 ms | 7.9, 18.9, 6.5 ms |
| Away after a kill / a freeze, one run each | 53 / 667 ms | 56 / 578 ms |

One caller had p50 1.7 ms before and 1.3 ms at ac2f04b. Single runs of 0.6 s of `go test ./test -bench`, at the same two commits, in µs of servers' CPU:
`Stream` with 256 callers 110 and 101, `Unary` 218 and 230, `HotSubject` 41 and 41, `NewSubjects` 106 and 111, `ChosenIDs` 73 and 52.
The first three had rates 16 to 29% lower at ac2f04b, which still held flushes. In two more pairs at 1a76430, only `Unary` was worse both times: 194 and 214 µs
against 239 and 261. Three longer pairs then gave 256, 226 and 223 against 207, 222 and 208, so that was probably noise.

A freeze at 120,000/s, which leaves two servers near their capacity, kept a subject away for 982 and 1,722 ms before, and 1,792 and 796 ms after.

## Tried and dropped

Two runs each, at peak unless said. The unchanged build gave 42.0 and 36.9 µs beside the first three, so none of those shows a gain for certain.

| Change | Result |
| --- | --- |
| One goroutine for all turns, to see what sharing the host's locks costs | 37.8 and 35.8 µs |
| Followers apply every 256 KiB, not 32 | 39.0 and 35.9 µs |
| 192 MiB between checkpoints, not 112 | 35.5 and 35.1 µs, for about 75 MiB more, which an overloaded server does not have |
| Eight threads on four cores, so that the kernel would favour the short jobs | 247,000 and 249,000/s, against 276,000 and 269,000 |
| No gap between the client's batches, and none between rounds, at 50,000/s | p50 2.9 and 3.4 ms, against 3.3 and 3.2, for 20 µs more. The p99 was 9 to 97 ms whatever the setting. |

## What is left

The servers are about 72% busy at 8,192 in flight, and 32,768 gave only 4% more in one run. A step spends 5 ms waiting for its round and 12 ms from there to
its answer. A flush takes 3 ms of that, and with the data in memory the rest still took 7 ms, so much of it seems to be waiting for a core.

Shares of the servers' busy time, midway through this work:

| Part | Share | Idea, not built |
| --- | --- | --- |
| Applying, on three replicas | 23% | Decoding, checking the form and hashing are two fifths of it. Only the leader could do them, but then no other replica would check its hashes. |
| Allocating and collecting, within all parts | 19% | An event is still copied into its request, entry, command and batch, by Raft, and into each frame. |
| Checkpoints and Pebble's merges | 16% | Three fifths is reading and rewriting heads. Rewriting a shard's heads whole would spare the merges. |

None would give more than a tenth. The disk is a second bound: it wrote 1.2 GB/s for one writer, and each step writes a log record and a tape entry on each of three servers.

## On a quiet machine

The gain above did not carry over to a fresh, quiet machine. There f1af1a8, with 12 shards, saved 265,000, 322,000 and 352,000 steps a second at 37, 32 and 29 µs,
and 325,000 to 349,000 in three runs with TLS. Earlier code had reached 316,000 to 350,000 on another such machine. The two were not run side by side there, so
the 1.3 times is shown only where other work competes for the caches.

With 2 million subjects the same three servers saved 75,000, 87,000 and 91,000 a second, at 113 to 140 µs. In a profile of one server on a busy machine, 30% went on
reading rows from Pebble, nearly all of them heads, and waking subjects took 11%, part of it those reads. A server kept about 245,000 heads and 250,000 awake subjects, to stay
within 1 GiB, so with ten times the subjects many steps missed both. [That was mended later](many-subjects.md).
