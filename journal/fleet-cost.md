# What the whole fleet costs on one machine

## Problem

`scenarios/peak.yaml` puts 24 servers, 3,000 tractors and the callers on one virtual machine with 32 cores and one disk. It first had a
p99 of 78 to 96 ms against 10 ms, and after a first pass 42 ms. One site's share alone had 5 ms.

Every figure is from one run, most of them cut to 18 to 48 s. Nothing else ran in the machine, but its host withheld cores (steal time),
and the first run on a fresh machine was always the worst. Both move the p99 more than most settings do, so the tables give the steal.
The builds had probes that timed flushes and rounds, and variables for the settings under trial.

## Where the time goes

`perf` on one site's share showed a flat profile of cold caches. A server spent 18% in the Raft loop, 16% applying, 13% flushing, 20% in
the goroutines of gRPC and the tractors' links, 10% in faults for fresh huge pages and 6% in Go's scheduler. An event cost the fleet
6.6 context switches and 0.3 flushes.

The waits were the disk's. With the servers' disks in memory the same build had a p99 of 6.4 ms, for 6% less CPU. On the disk, each
server flushed about 600 times a second, once for its own round and again for other leaders', and a flush took 1.1 ms against 0.13 ms alone.

## The peak

| Build | Shards | Steal, cores | p50 | Worst p99 | Servers' CPU an event | Flushes a second, each |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 24 | 11.5, fresh | 24 ms | 258 ms | 240 µs | 115 |
| Before, gap of 3 ms | 8 | 1.1 | 6.3 ms | 22 ms | 307 µs | 573 |
| The same, disks in memory | 8 | 0.1 | 3.3 ms | 6.4 ms | 288 µs | 852 |
| Before, four threads, small pages | 8 | 0.2 | 5.9 ms | 12 ms | 310 µs | 610 |
| Plain frames, four threads | 24 | 1.0, fresh | 7.3 ms | 17 ms | 325 µs | 471 |
| The same, one thread for 200 tractors | 24 | 0.6 | 6.1 ms | 15 ms | 343 µs | 617 |
| Rounds in step | 8 | 0.2 | 4.7 ms | 9.0 ms | 315 µs | 335 |
| The same, gap of 4 ms | 8 | 0.3 | 5.0 ms | 9.6 ms | 282 µs | 232 |
| The same, two threads | 8 | 0.1 | 4.4 ms | 8.7 ms | 303 µs | 346 |
| The same, small pages, two threads for tractors | 8 | 0.0 | 4.3 ms | 8.7 ms | 311 µs | 357 |
| `b915c3b` | 24 | 2.1, fresh | 7.8 ms | 25 ms | 308 µs | 216 |
| The same | 12 | 3.4 | 6.9 ms | 16 ms | 287 µs | 236 |
| The same, at full length | 24 | 0.1 | 5.2 ms | 13 ms | 331 µs | 288 |

The aim was to halve the CPU too, and that failed. Whatever is saved goes on more rounds, since the gap follows the time of a flush.

## The storm and the drain

| Run, shortened | Shards | Steal | Synced | Bystanders' p99 |
| --- | --- | --- | --- | --- |
| Storm, before: at least 8 credits, 8 ms of tolerance | 24 | 0.5 | 2.0 million in 13.9 s | 83 ms |
| Plain frames, at least 3 credits | 24 | 1.0 | 1.5 million in 12.7 s | 40 ms |
| The same, disks in memory | 8 | 0.2 | 1.5 million in 5.8 s | 17 ms |
| Rounds in step, at least 3 credits | 8 | 0.0 | 1.5 million in 6.7 s | 29 ms |
| At least 4 credits, 6 ms, tractors on small pages | 24 | 0.1 | 2.5 million in 13.0 s | 101 ms |
| `b915c3b`: at least 2 credits, 4 ms | 24 | 0.2 | 1.5 million in 9.8 s | 19 ms, and 31 ms in its site |
| Drain, `b915c3b` | 24 | 1.9 | | 61 ms |

A storm takes the disk from 170 to over 500 MB/s: each step is written to three logs, whose segments were first zeroed, and three tapes.
That slows every site's flushes. So credit now gives way to bystanders sooner, at the price of a slower sync.

## The four files at b915c3b

The files as written, with `b915c3b`'s design and 12 shards. Every promise held in the three that ended.

| Scenario | Steal | Result | Limit |
| --- | --- | --- | --- |
| `peak` | 0.1 | p99 10.2 ms in the worst 5 s. Over the whole run p50 4.8 ms, p99 9.5 ms and p99.9 14 ms. | 10 ms |
| `reconnect-storm` | 0.7, fresh | 5.0 million synced in 40 s, none rejected, answers in 74 ms. Bystanders' p99 24 ms, and 51 ms in the storm's site. | 60 s, 20 ms |
| `drain` | 12.7, fresh | Overloaded. Every step was saved and drains took 6.7 s at most, but bystanders' p99 was 2.3 s. | 20 s, 20 ms |
| `long-journal` | | No result: the run was stopped after 175 s. | |

## Kept

| Change | Why | Measured |
| --- | --- | --- |
| Busy servers keep their rounds in step, and with three or more peers a flush waits up to half a gap for their entries | One flush on each then serves them all. | Half the flushes, each 0.75 ms in place of 1.05 ms. The wait is 0.4 ms at the median. |
| A busy leader's notes to witnesses go with its next round | With five servers a witness flushed apart from the round. | 441 to 248 flushes a second, and 19 to 16 cores. A command's median rose from 9 to 11 ms, with more steal. |
| 12 shards by default, not 24 | Each shard adds an entry, four messages and a call to the store to a round. | 2 to 9% less CPU in three pairs, and a p99 of 10.2 ms against 13.3 ms. A site can use fewer leaders, and a copy is twice as large. |
| Tractors' links are plain frames, written by the sender; so are small Raft frames | A step crossed three goroutines at each end. | Tractors took about a tenth less CPU. The servers' total did not move. |
| Segments are zeroed in writes of 32 KiB | Linux cached each megabyte as one unit, and walked all its blocks at each flush. | Flushing fell from 12.0 to 9.6% of a server's profile. |
| A simulated server gets four threads | With two, a collection took turns with requests. | Collections of 15 ms in place of 27 ms. The peak's p99 was no better. |
| 100 calm tractors share one thread | A second mostly wakes and sleeps. | 5.9 to 4.1 cores with 200 to a thread, and 4.8 with 100, which leaves the thread room on a starved machine. |
| A tractor moves its session to its shard's leader | Three steps in four took a hop and back. | With the cheaper rounds of [step-cost.md](step-cost.md): 320 to 294 µs, p50 16 to 10.6 ms. |
| A heartbeat rides on a step; a live step is not read back from the spool; spools in memory do not wake Go's monitor thread | Heartbeats were a tenth of the messages. | No effect that the noise let show. |
| Heap room for 10 s of garbage in a server, and 30 s in a process of tractors | 200 tractors were in assists for 30 to 140 ms in every 4 s. | A server's peak memory rose from 340 to 435 MiB. |
| 40 tractors to a process if they gather a backlog | The generator fell 2.5 s behind. | Offline subjects answered in 99 ms in place of 2.8 s. |

## Tried and dropped

| Option | Result |
| --- | --- |
| Holding a flush for 0.7 ms, or starting a round early to join one, each alone | Neither moved the p99. They work only together. |
| Gaps of up to 8 ms between small rounds (`0291d09`) | A tenth less CPU in the storm, but commands took 8.4 ms against 5.1 ms, with more steal. The wait for other leaders feeds the gap. |
| Small pages for simulated tractors (`d6fc680`) | Seconds with a p99 of 100 to 1,400 ms in every run while their heaps grew. With as much steal, the generator's p99 was 29 ms late against 6 ms. |
| Touching the heap's huge pages ahead of use | It took the faults out of the profile. But tractors on one thread had a p99 of 23 ms, and a server sometimes peaked at 640 to 790 MiB, for no reason that was found. |
| Unmapping the executable's pages after the start | Linux maps them again 2 MiB at a time: 29.5 to 32.7 MiB against 32.5 MiB. |
| One thread for each server | 255 µs against 332 µs, but p50 11.5 ms against 8.7 ms: a flush holds the only thread. |
| One thread for 500 tractors | p99 147 to 472 ms. |
| Pinning each site's servers to four cores | 281 µs, and no better p99. |

A lazier third replica was not built. On four servers nearly every one would still be some leader's prompt follower.

## A tractor's memory

A simulated tractor peaks at 45 MiB at the peak, 47 MiB in the storm and 49 MiB in the drain, against 40 MiB. Of that, 33 MiB are pages
of `tessel-sim`, all of which Linux maps. A program that holds only package `edge` has 26 MiB of code and constants against 31 MiB, and
still links Pebble. Only a smaller executable would change this much.

## The machine decides the tail

At 4faabc7, `peak` had a worst p99 of 30 ms, where an earlier build had had 11 on another day. I suspected the [shorter gaps between rounds](slow-steps.md#kept), which cost CPU.
Three builds ran `peak` cut to 25 s, in turn, twice each.

| Build | Worst p99, ms | Core-seconds withheld |
| --- | --- | --- |
| 572fe10 | 22, 24 | 60, 82 |
| 4faabc7 | 19, 30 | 38, 116 |
| The same with the old gaps | 26, 34 | 63, 131 |

There the p99 followed the time withheld, and not the build. On that host the whole files gave 30 ms for `peak`, and bystanders had 51 ms in the drain and 35 ms in the storm, which synced in 46 s.

On another machine the same code met every limit of all four files, and I took withheld time for the whole cause. An hour later 5dd31ac missed two of them there, with hardly any withheld.
So both builds ran shortened files in turn.

| | d7d7109, with the code of 4faabc7 | 5dd31ac |
| --- | --- | --- |
| `peak` for 25 s, with nothing withheld: p50, ms | 4.4, 4.6 | 4.8, 4.9 |
| Its worst p99 | 15, 16 | 15, 19 |
| The same with 177 and 59 core-seconds withheld | 105 | 31 |
| A storm of 1.5 million steps with TLS: synced in, s | 11.7, 13.3 | 13.5, 11.9 |
| Its bystanders' p99, ms | 30, 31 | 29, 27 |

The older build's p50 had been 1.8 ms an hour before. Meanwhile a lone flush had gone from 0.08 ms to between 0.10 and 0.16, so the disk is the likely cause.
The newer build's p50 is 0.3 ms higher in both pairs, which two pairs cannot tell from chance. A tractor's small TLS records cost the storm nothing that shows.
[Performance](earlier-figures.md#the-whole-fleet-on-one-machine) has the whole runs.
