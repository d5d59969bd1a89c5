# The cost of a round

## Problem

At 50,000 steps a second, 79 of a step's 109 µs were paid by the round or the wake-up, and the fleet on one machine took 330 µs an event. The aims were half of PostgreSQL's p99, and half of the fleet's CPU.
**Neither was reached here.**

## Three servers

A quiet machine of 32 cores, four for each server, with one disk. 50,000 steps a second for 5 s, 12 shards, three runs. Each row changes one thing from the second.

| | Cores, all three | p50, ms | p99, ms |
| --- | --- | --- | --- |
| The loop has its own goroutine (kept) | 6.1, 5.8, 5.9 | 2.00, 1.95, 1.97 | 10.7, 5.2, 5.2 |
| Whoever brings work runs the loop | 6.0, 6.0, 6.1 | 1.97, 1.94, 1.90 | 4.4, 5.0, 5.1 |
| Cached write, asynchronous `fdatasync` | 5.1, 5.1, 5.3 | 2.06, 2.16, 2.03 | 5.5, 5.1, 4.9 |
| Direct write, blocking | 5.9, 5.8, 5.8 | 1.88, 1.86, 1.82 | 4.5, 5.6, 4.9 |
| Direct write, asynchronous (kept) | 5.8, 5.9, 5.8 | 1.79, 1.82, 1.70 | 4.4, 4.4, 4.4 |
| The same, submitted by the loop | 6.1, 6.3, 6.1 | 1.73, 1.89, 1.70 | 3.5, 4.3, 4.2 |
| Proposing before the last flush has ended, with a kernel timer | 6.7, 6.8, 6.7 | 1.84, 1.91, 1.87 | 3.8, 4.5, 4.1 |
| Rounds not in step (kept for three servers) | 5.8, 5.9, 5.6 | 1.84, 1.89, 1.89 | 4.3, 5.0, 4.9 |
| Flushes held for both peers, with a kernel timer | 5.0, 5.0, 4.8 | 1.99, 2.10, 2.02 | 4.5, 5.2, 5.1 |

The asynchronous `fdatasync` runs on a kernel worker, whose time is not counted above.

On three separate virtual machines, whose medians vary by a third between runs:

| | p50, ms | Usual build in the same series |
| --- | --- | --- |
| Direct, asynchronous | 6.7; 9.3, 7.7 | 9.7; 9.4, 9.5 |
| The loop on its own goroutine | 10.2; 9.0 | The same |
| Proposing early | 11.6 | 9.7 |

## Choices

**I expected most from removing hand-offs, and it gave nothing.** In "Step only the groups that have work, on the goroutine that brings it", a link's reader, the flusher and the appliers ran the loop themselves.
Three servers still switched threads 60,000 times a second. A count of the switches showed why: 37% were Go's idle threads going back to sleep, 21% its poller and 9% its pause before stealing. Go wakes
a thread to look for work at each arrival, whoever then does the work. The next commit took it out.

**Direct writes are kept, but not from the loop.** Submitting a write can wait for the file system's journal, and a loop that waits cannot hand over its shards on a stalled disk. What is written directly is not
cached, and catching up reads the log on the loop. So a server goes back to cached writes while any replica of its groups is silent or behind.

**Proposing early** bought 0.7 ms of p99 for 12% more CPU on one machine, and was worse on separate ones.

**Keeping step** is now only for sites of four to eight. On 20 separate machines the median was 14.7 ms with it and 12.7 without. A rule that gave up after eight missed holds also tripped in the fleet, at 355 µs against 331.

**Copies at the peak** were not the cost. All of the program's own copying in the loop, the log and the links was 1.7% of a profile, and their system calls 9%. Frames now reuse their buffers, which is 760 bytes less garbage a step.
Raft's own clone of each proposal stays.

## The fleet

`scenarios/peak.yaml` cut to 10 s, on the quiet machine, with 48 shards. One run each, with 1 to 13 core-seconds withheld for a pair of runs.

| | CPU an event, µs | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Direct writes, rounds in step | 331 | 6.0 | 11.9 |
| Rounds that give up keeping step; the rows below have this too | 355 | 5.3 | 12.5 |
| Cached writes | 351 | 6.3 | 16.5 |
| The loop on its own goroutine | 358 | 5.5 | 14.4 |
| A gap of 4 ms always | 341 | 6.1 | 13.0 |
| Two threads a server | 330 | 5.3 | 13.2 |
| Both | 322 | 5.5 | 11.7 |
| One thread | 296 | 4.9 | 17.6 |

I had taken the cost for that of rounds, but the longest gap that the limit on p99 allows saves 4%. A server gets an event every 0.5 ms, so each finds it asleep. With that gap, a profile of one site had 35% in
Go's scheduler and monitor, 16% in socket calls, 4% in the log's write, and nothing else over 2%. Halving it needs events that arrive in batches, or a server that does not sleep between them. Neither was built.
[The quiet server](the-quiet-server.md) went on from here.

## At the peak of commitments

One profile of version 5, with three servers of one core and the load's own process. Raft's loop had 4.8%, the links 2.3% and flushes 2.1%. No function of the loop had over 0.4%, and the largest
were copies of the entries: into the batch, Raft, the log and the frames. Zeroing new segments had 2.8%, but ends once the log has reached its budget and reuses them. Nothing was changed.
