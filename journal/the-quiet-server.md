# The quiet server

## Problem

A terminal's server gets a few hundred events a second, and each finds it asleep. At 420 a second a server took 1,050 µs an event and woke a thread 7,700 times a second.
Go's scheduler had 27% of the profile, its monitor thread 6%, and waking threads from elsewhere 4%. An idle server of a site of 20 took a tenth of a core.
[An earlier attempt](cost-of-a-round.md) found that two threads gain nothing, and that one hurts the tail. The aims were half the fleet's CPU, and 4% when idle. **Neither was reached.**

## Loads

| Name | Load |
| --- | --- |
| Site | One site of `scenarios/peak.yaml`: 4 servers, 500 tractors, 8,300 events a second |
| Calm | The same mix on 6 servers, so with witnesses: 150 tractors, 2,500 events a second |
| Idle | 20 servers and no caller |

CPU is the servers' own, over 5 s. Every run with callers kept its promises.

## Threads

Four cores of a busy machine, one run each. Waits there were mostly noise.

| Option | Calm: µs an event, wakings a second | Site |
| --- | --- | --- |
| Four threads, as before | 912, 8,200 | 248, 8,500 |
| `GOMAXPROCS` of 1 | 828, 6,600 | 212, 3,500 |
| Two processors, and a goroutine asleep on one | 617, 2,300 | 199, 2,000 |
| That, deaf for 300 µs whenever idle | 665, 2,500 | 180, 2,100 |
| That, with a gap of 4 ms between crowded rounds and no deafness | 496, 2,500 | 194, 1,900 |
| The third row, taking all threads when needed (kept) | 668, 2,600 | 216, 3,600 |

The last row ran under the profiler. The others can be had from "Keep a quiet server on one thread", and "Take out the trials of naps, one processor and a fixed gap" removed them.

**One processor is worse than it looks.** Whenever all processors rest, Go's monitor sleeps, and the next write to the log wakes it to poll every 20 µs. Nor could anything run to raise
the limit while a handler computes: each would have 10 to 20 ms first, and 30 make a suspect.

So a *lookout* sleeps in a raw system call, and keeps the second processor. Go then has none to wake a thread for, and its monitor stays at its slowest pace. The lookout has a thread of its own, so it can act
whatever the other does. With three goroutines that begin to compute, a timer was 4.4 ms late on average and 8.6 at worst, in 40 tries (`BenchmarkHeldUp`).

- It could first lend only its own processor. But two handlers that compute would then shut it out, so it takes all threads at once.
- Finding the thread at work three times in a row says little at 40% load. It also asks the kernel whether any thread slept in between.
- `GOMAXPROCS` waits for a collection to end, which a failover must not. So a quiet process takes its threads and collects at two thirds of its room, before Go would. That is up to half as many collections again.

**Deafness, or reading sockets by the clock, is not kept.** It gained a tenth on one load and lost as much on the other, since a nap is a waking too. Each of a step's four hops would wait for it.

## On a machine that ran nothing else

Five variants ran side by side on six cores each, with one disk. Of three runs, the machine's host starved the first and half of the second, with waits of seconds in every variant. These are the third's.

| | Version 4 | Idle changes alone | And threads (kept) | And a gap of 3 ms |
| --- | --- | --- | --- | --- |
| Site: µs an event | 390 | 365 | **257** | 252 |
| p50, and p99 of the worst 5 s, ms | 4.5, 16.7 | 4.2, 15.3 | 4.6, 18.0 | 4.9, 16.6 |
| Calm: µs an event | 1,418 | 1,330 | **801** | 704 |
| p50 and p99 | 4.7, 9.5 | 4.2, 9.3 | 4.0, 8.3 | 4.6, 9.6 |
| Idle: % of a core, second and third run | 9.6, 10.1 | 7.5, 7.7 | **5.4, 6.0** | |

The second column also has the cheaper host and rows of version 5. The fixed gap is not kept: it saves 2 to 12%, and every step pays for it.

Three servers under `tessel bench`, in the second and third runs:

| | All threads always | Threads follow the load |
| --- | --- | --- |
| A lone caller: p50, ms | 1.14, 1.03 | 0.88, 0.82 |
| Its p99 | 1.8, 1.6 | **2.3, 2.4** |
| Its CPU, µs | 1,811, 1,690 | 791, 779 |
| A freeze at 1,500 a second: time away, ms | 47, 47 | 49, 50 |
| That run's p99 | 3.0, 3.0 | **5.8, 5.3** |
| 50,000 a second: CPU, µs | 135, 136 | 133, 138 |
| Its p99 | 8.0, 5.9 | 5.8, 6.3 |

**The price is up to 3 ms of p99 on a quiet site.** I take it for requests that wait behind a chore or a blocking flush until the lookout acts, but did not trace it. Two runs cannot tell 2 ms of time away
from where in the detector's tick of 5 ms the freeze fell.

## An idle server

I expected idle links to be slow ones, and counted frames. Every link of a site of three was brisk, and two or three of each server's in a site of 20. Every two seconds, each server asked each shard
which subjects it held there. Those reads passed for load, and a link stays brisk for three seconds.

Without them a failover in a lull took 354 ms in fake time. So a server now asks only shards in which it has saved a step, and a leader keeps the links to its followers brisk on purpose: 29 to 38 ms.
Time away matters more than the one percent of a core that this should cost.
At first it did so for relayed links too. One stall then made both the relay and the server behind it suspect the leader, and a test of stalling links failed in 8 of 16 runs.

The detector, Raft's poll, the probes and the disk's watchers now wake on multiples of their periods, and so together. With the reads gone, that took 2,450 wakings a second to 1,950; the two were not measured apart.
Sending all idle heartbeats on one beat of 50 ms gave nothing more: 5.7 and 5.6% against 5.8 and 5.1.

## What is left

Idle, a server still wakes 1,100 times a second. Its profile has 30% in about 600 heartbeats a second each way, 27% in the scheduler, 15% in the lookout and the monitor, and 15% in the two ticks.
Half of the heartbeats go to servers that share no shard with it. Fewer of those might reach 4%, but both ends must agree, so that needs a version. One percent would cost the quick failover.

At Site's load, applying and answering tractors have 21%, Raft's loop with its frames 19%, the scheduler 13%, and reading sockets 11%. Nothing else has over 5%.
Each shard has an entry in nearly every round, for one or two events. One entry for all the shards that share servers would be the next step, and was not built. The floor is about 110 µs by an estimate.

## With one flush

Half the fleet (three sites of four servers, 25,000 events a second, 16 s) ran on 16 cores, two variants side by side on one disk. Each row is one run. The machine's host withheld cores in all but the last pair, so compare only within a pair.
*Patient* is a lookout that takes five times as many looks before it takes all threads.

| Pair | | µs an event | p50, p99, ms | Cores withheld |
| --- | --- | --- | --- | --- |
| 1 | As it is | 306 | 10.7, 81 | 1.5 |
| | Patient | 252 | 13.2, 81 | 1.6 |
| 2 | Two flushes | 287 | 18.0, 53 | 2.3 |
| | One, and a gap of 4 ms | 291 | 12.7, 42 | 2.0 |
| 3 | Patient, a gap of 4 ms | 274 | 9.0, 28 | 0.8 |
| | Patient, 6 ms | 268 | 10.8, 35 | 0.8 |
| 4 | Patient, 2 ms | 304 | 5.5, 14.3 | 0 |
| | As it is | 298 | 7.0, 16.6 | 0 |

**The aim of 220 µs is missed,** and no gap reaches it. An event costs the servers 1.8 switches of thread, 2.8 reads, 1.7 writes and 1.3 futex calls. Appliers have 22% of the profile, Raft's loop 16%, the scheduler 11%, and the log's two writes 7%.

The futex calls show that servers on a full machine often leave their one thread: one that waits for a core looks as busy as one that computes. The patient lookout is not kept, since a handler that computes would hold up heartbeats for 15 to 40 ms.
On nine cores that other work filled, a server was on one thread for only 1.3 s of 24. Counting only looks in which the process had used CPU made that 1.6, since eight looks in a row then ended the stay.
Try next a lookout that sends the heartbeats itself, and so can afford to wait.
