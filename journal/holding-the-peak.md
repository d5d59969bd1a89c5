# Holding the peak

## Problem

Runs of a few seconds in memory cost about 18 µs a step. [Held for 30 s on a disk](batches.md#the-whole-with-everything-else-that-changed), the same code cost 24 to 29, and was no faster than 09dcc66.
At 50,000 steps a second the CPU had risen from 108 to 132 µs. **On four cores the largest cause is sealing beside callers, and then the disk.**

Unless a section says otherwise, figures are from `tessel bench --local --server-cores 2 --concurrency 8192 --duration 30s` on two rented virtual machines of 8 cores, with the counters read every 4 s.
Both moved by a quarter within minutes, whatever the build. Every answer was right.

## Where the time goes

Two profiles of seconds 18 to 32, at about 105,000 and 150,000 steps a second:

| Part | Share of the servers' CPU | In a short run in memory |
| --- | --- | --- |
| Writing tapes into the page cache | 11 and 11% | No disk is written |
| Sealing, nearly half of it writing the file | 11 and 12% | It has not begun |
| Standbys | 9 and 4% | They stop above 100,000 followed commands a second |
| Loading subjects, which only a move causes | Up to 3% | Rarely met |

- **Fresh memory.** The kernel's time for a step was about 3 µs for the first 15 s of a run, and 8 to 10 µs after that. 09dcc66 rose in the same way, from 3.5 to 8. The page cache grows by a step's bytes on disk,
  and these machines seem to pay their host for each page that is new. I did not prove that: touching 14 GB first did not remove the rise. A tape's files are reused only once they are sealed, which began about 15 s in.
- **Sealing does not give way at a steady peak.** It slows when saves take longer than usual, and there the slow saves are the usual ones. It adds a quarter to the bytes written.
- **Needless failovers.** Most runs logged a suspicion, after 30 to 80 ms without a frame, and about one in four fenced shards, whose subjects were then loaded again.
  The detector's own tick was over 30 ms late about once a second. In six of eight traces it was runnable, and waited in Go's queue behind turns, applying or the collector's marking. I left the detector alone, since its patience is the time away.

Wrong suspects: the compressor was 2% of the profile, so skipping random blocks could save no more. Pebble's merges were 2%. With the heap's room held at 256 MiB, two runs gave 215,000 and 205,000 a second,
against 142,000 and 207,000. Without standbys they gave 188,000 and 195,000. Neither can be told from the noise.

## Sealing stands back in a burst

"Let sealing stand back while a server takes a burst" held sealing to its least rate while the tapes grew by over 32 MiB a second, and took that rate from two minutes' intake. Sealing fell from 12% of the profile to 6%.

| Thousands a second, in turn | Without | With |
| --- | --- | --- |
| One machine | 170, 166, 183, 175, 224, 224 | 207, 174, 180, 204, 217 |
| The other, where the later run had a failover | 144 | 142 |

The first version could fall behind for good, and its unit test did not show it. Under 70,000 events of 450 bytes a second it sealed 25 MB a second of about 35 after three minutes:
the throttle gives no credit for the time spent writing a file, or for a late wake-up. "End sealing's restraint once a load has lasted" mended that. Sealing then reached 70 MB a second from 100 s on,
but the run's median wait was 15 ms, against 4 while it stayed behind.

On two cores the gain was smaller than the runs differed, and the work came back later as a longer wait and more live state to repair. So I reverted both commits.

A quiet machine of 32 cores then showed that the small machines had misled me. Servers of four cores, 16,384 in flight, 30 s, in turn. "Without" is the same code with the earlier memory and no limit in a burst, and its first run was the machine's first.

| | Without | With |
| --- | --- | --- |
| Thousands a second | 312, 358 | 411, 355, 429 |
| CPU for a step, µs | 31.8, 26.6 | 22.2, 21.8, 21.9 |
| Sealed on a server by the end, GB | 2.1, 1.7 | 0.6, 0.5, 0.5 |

The change is worth about 5 µs of a step there, for as long as the burst lasts. **It is still reverted, and is the first thing to bring back.**

With it, the first 15 s ran at 420,000 to 510,000 a second, with 1.1 to 1.3 GB a second going to the one disk. Later stretches fell as low as 230,000 with half the cores idle, which points to that disk.
Each run logged a suspicion and none a fence, yet loads were 4% of the one profile, and I did not find what moved those subjects. Writing tapes was only 2% of it.

## At 50,000 steps a second

Servers of four cores on a shared machine of 32, in runs of 6 s. A step's CPU follows the length of a round: with a median wait of 3 to 4 ms it was about 75 µs, and with 1.3 ms about 115.
So the table has only the runs whose median was under 1.6 ms, which is when the machine was calm.

| Build | CPU for a step, µs |
| --- | --- |
| 09dcc66, with 12 shards | 102, 99, 97, 100 |
| Today's | 125, 115 |
| Without standbys | 111, 112 |
| Without standbys, and with 12 shards | 105, 102 |
| Today's, with the log written through the cache | 111, 127 |
| Today's, with Go's own socket calls | 116, 130 |

Standbys and the second dozen of shards cost about 8 µs each, which is most of the rise. They buy [a warm failover](warm-successor.md) and [room to grow](many-shards.md), so both stay.
The p99 ranged from 3.6 to 9.3 ms in those runs, with no order among the builds, so its rise is not explained.
On the quiet machine three runs of 5 s gave 5.1, 4.4 and 4.3 ms at 128 to 133 µs, so it may have been noise.
