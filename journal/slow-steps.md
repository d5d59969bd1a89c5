# Where the slowest steps wait

## Problem

At 50,000 steps/s on three servers of four cores, the median wait was 2.6 ms and the p99 about 6 ms, against an aim of 3 ms.
This work took off 0.5 ms and about 1.2 ms. The aim is still missed.

All figures are from `tessel bench --local --server-cores 4` on 32-core AMD EPYC virtual machines that ran nothing else, with one disk
for the three servers. The host had other tenants. Nine runs of one build, of 10 s each, had p99s from 5.7 to 6.4 ms, so one run shows only a larger effect.

## Where the time goes

A build for the purpose stamped one request in 32 at each stage, in every process. The table gives means in µs, from one run each, for
the middle fifth of the requests and for those from p98 to p99.5. The flush is the one that completed the quorum.
"After" had the client's gap and the zeroing that are kept, and no gap between rounds.

| Stage | Middle, before | After | Slow, before | After |
| --- | --- | --- | --- | --- |
| The generator wakes | 91 | 85 | 116 | 131 |
| The client's gap | 288 | 147 | 537 | 220 |
| To the gateway | 160 | 148 | 673 | 568 |
| The host decides | 62 | 46 | 190 | 228 |
| Waiting for a round | 696 | 294 | 1,452 | 870 |
| To the follower | 140 | 109 | 201 | 169 |
| Waiting for the flush before | 237 | 336 | 524 | 460 |
| Write and flush | 355 | 353 | 749 | 581 |
| The acknowledgement, until the commit | 174 | 222 | 496 | 470 |
| Waking the applier, and applying | 135 | 100 | 441 | 387 |
| Back to the caller | 213 | 185 | 441 | 420 |

No one stage makes a step slow. It crosses about twenty goroutines and sockets, and a slow step is late at many of them.
These coincide with slow steps:

| Under way on some server, before | Middle | Slow |
| --- | --- | --- |
| A checkpoint, of 55 ms | 11 to 19% | 47 to 68% |
| The last 30 ms of a collection | 4 to 6% | 19 to 36% |
| Zeroing a file for the log, which ends once the log has its full size | 13 to 21% | 17 to 40% |

The generator's own collections met 2 to 13% of the slow steps. In Go's execution trace, on a busier machine, marking took 24 to 34 ms, and
goroutines were runnable for about 1 ms during it. Assists and pauses were mostly shorter than that.

Background work is not the whole tail. On that busier machine, steps that met no checkpoint or collection still had a p99 of 4.1 ms, against
4.6 ms for all. A flush takes 0.13 ms alone and 0.33 ms when three servers share the disk, and a step waits for parts of three. With the data in
memory, the build from before had p50 1.8 ms and p99 4.6 ms.

## Kept

| Change | Why | Measured |
| --- | --- | --- |
| A kernel timer ends the client's gap, now of 150 µs | An idle Go program sleeps in whole milliseconds. | A pause of 150 µs takes 218 µs, not 1,125. With the old gap's length, and such a timer for rounds too, p99 5.3 ms against 5.8 and 6.2. |
| The gap between rounds is three times what a round's flush takes beyond 0.4 ms | That time is 0.5 ms on three servers, 1.3 ms on the fleet of 24 and about 2.5 ms at peak. Only the first has a gap to spare. | The wait for a round fell from 0.7 to 0.3 ms. This is most of the added CPU below. |
| Zeros go out 128 KiB at a time, 1 ms apart, with one flush at the end. The pauses stop when the file in use is three quarters full. | Each 256 KiB had its own flush, back to back. | In two pairs, p99 4.5 to 4.2 and 5.2 to 4.8 ms, which is near the noise. Slow steps now meet zeroing about as often as others do. |
| Only a server that proposes for several shards keeps step with others, or holds its notes to witnesses | On 20 separate machines each leads one shard at most, and holding a flush waits for the network. | There the median was 13.1 ms, and 7.8 to 9.3 ms with no pacing at all, for 27 to 40% more CPU. The rule itself was not timed there. |

Runs in turn, three on each of two machines. The first machine's host withheld cores at times.

| | 787f322 | 43aa5f9 |
| --- | --- | --- |
| 50,000/s for 20 s: p50 | 2.9, 2.7, 2.5; 2.7, 2.7, 2.5 ms | 2.4, 2.0, 2.2; 2.1, 2.2, 2.1 ms |
| p99 | 7.9, 8.0, 5.8; 6.7, 6.4, 6.1 ms | 6.8, 5.0, 5.4; 5.5, 5.2, 4.8 ms |
| The worst window's p99 | 8.4, 8.8, 6.3; 7.9, 6.8, 6.7 ms | 7.1, 5.2, 5.8; 7.2, 5.6, 5.1 ms |
| CPU for each step | 79 to 105 µs | 107 to 125 µs |
| 150,000/s: p99, and CPU | 9.4 to 11.4 ms, 40 to 44 µs | 9.7 to 10.2 ms, 47 to 48 µs |
| 8,192 in flight, thousands a second | 299, 356, 411; 268, 347, 384 | 362, 371, 396; 396, 390, 399 |
| One caller: p50 | 0.86 to 0.92 ms | 0.84 to 0.95 ms |
| Away after a freeze / a kill | 522 to 550 / 43 to 75 ms | 496 to 552 / 31 to 41 ms |
| `scenarios/peak.yaml` cut to 20 s: p99, and cores withheld | 30, 23, 11.7 ms; 3, 2.3, 0.7 | 20, 8.3, 9.8 ms; 2.2, 0, 0.4 |

The fleet's p99 follows the cores withheld, so its row shows no gain. With hardly any withheld, the earlier design had 7.9 ms twice.

## Tried and dropped

Each was a setting in the build with stamps.

| Option | Result |
| --- | --- |
| A gap that follows how long the loop waits for a core | That is 22 µs on three servers and 31 µs on the fleet, too close to tell them apart. |
| No gap and no keeping step, anywhere | The fleet's p99 was 10.2 ms against 7.9, for a tenth more CPU. |
| Three servers hold their flushes for each other, for 0.4 ms at most | p99 4.8 ms against 4.6, for 14% less CPU. It needs a kernel timer in the loop. |
| Starting a round before the last is flushed | p99 4.9 ms against 4.6, for 13% more CPU. |
| Writing tapes 64 KiB at a time, 1 ms apart | Checkpoints took 243 ms, not 55, and the p99 was 4.8 ms against 4.6. |
| Slices of 100 or 300 µs from Linux's scheduler, so that a woken thread displaces a long job | About 0.4 ms better in most pairs on three servers, and worse in some. On the fleet 8.9 and 9.4 ms against 7.9 and 9.1. |
| Heap room of 400 MiB, not 256 | p99 4.8 ms, for 200 MB more. |
| Three or six threads on four cores; followers applying every 8 KiB; the loop writing frames of 64 KiB itself | None was clearly better, and three threads were worse. |

Overlapping flushes were not built. Three servers' flushes already take nearly three times as long as one's, so the disk seems to serve them in turn,
and recovery relies on one batch being flushed before the next is written.

## An idle server's heartbeats

In an idle site of 20 a server used 8.5% of a core, and was switched in 1,600 times a second. Over half of that was Go's scheduler sleeping and waking,
and a sixth was writing. Each of 380 heartbeats a second arrives alone and wakes it. Only fewer heartbeats would change that much, which would
slow the detector, so it was left.
