# Where the time goes

## Questions for separate machines

A terminal has 20 servers. As processes on one machine they share 32 cores and one disk with their load, so that run says only that the machine is full.

1. At a terminal's peak of commitments, what do its servers spend their time on, and why are the last ones last?
2. In a failover there, when have half, nine in ten and all of the shards passed each phase?
3. How long do healthy machines go unheard? That bounds how soon a silent one can be suspected.

Those need 20 machines of 4 cores, and two of 8 for the load.

## A terminal, before the commitment's path was rebuilt

The build had one flush and the host's split, and no flat records. Each figure is of one run, on virtual machines whose round trips take 2 to 3 ms and whose network is a tunnel that runs on their own cores.
Shares of a machine are from `/proc` over 15 s, and phases from temporary traces. No answer was wrong.

The peak is `tessel bench --action process --concurrency 36000 --subjects 100000 --duration 30s` from each of two machines. The other two columns are one run of `bench/failover --server`, with a least patience of 15 ms.

| | Commitments at the peak | Steps at 50,000 a second | A server freezes, eight times: 11 shards |
| --- | --- | --- | --- |
| Measured | 277,000 a second, or 130 µs each in the servers | 12.3 ms | 93 ms away |
| The limit | 4.3 million: the 60 cores that the tunnels leave, at [the bare model's](where-a-commitment-goes.md) 14 µs. Each disk would have to take 440 MB/s, which was not tried. | 5 ms: two round trips and a flush | 50 ms: 30 to [be sure](a-quicker-detector.md), six round trips and five flushes |
| A typical request; the slowest 1% | 66 ms; 4 s | 12.3 ms; 25.6 ms | |
| Half, nine in ten and the last | A server's mean save: 18, 21 and 43 ms | | In ms from the victim's last frame. Suspected: 22, 35, 35. Elected: 31, 42, 43. Leading: 42, 51, 54. Fenced: 49, 56, 59. A first step: 59, 67, 100. All callers answered: 93, 225, 320. |
| Computing, of four cores | 1.36, and 0.44 in the kernel | 0.48, and 0.35 | Up to the first step, only round trips and flushes |
| Sending | 0.95 in the tunnel, for 36 MB/s | 1.01, for 6 MB/s | |
| On disk | Busy 52% of the time, with 100 MB/s and flushes of 1.9 ms | 63%, with 29 MB/s and 1.2 ms | |
| Waiting | 1.10 idle, and 0.07 withheld by the host. Callers' requests were queued at the busiest server. | 1.90 idle, and 0.20 withheld. Of a save's 7.0 ms, 2.4 pass before its round begins. | |
| Why the last were last | More work: one server led two shards, kept a third, and had 0.41 cores idle. Leaders also changed 33 times with no fault. | Stalls of 15 to 60 ms, of whole machines | Waiting for others: see below |

Three such servers kept 70,000 commitments a second, so each of twenty keeps 0.59 of what each of three does.

## What follows from it

- **The servers are busy, so each must have less to do.** A commitment costs nine times the model's, and a third of that is applying.
- **The tail is one server.** 24 shards on 20 servers give four of them twice the others' leading. A closed loop then queues at the worst, and the rest idle.
- **Leaders moved needlessly at the peak.** See [leaders at the peak](leaders-at-the-peak.md).
- **The two slow failovers and a rack's waited for others.** See [a takeover's accidents](a-takeovers-accidents.md).

## Three servers, after the rebuild

[The main figures](../docs/reference/performance.md#main-figures) have the runs. The terminal was not run again, and no phase was traced.

| | Before the rebuild | After | The limit |
| --- | --- | --- | --- |
| Commitments, thousands a second | 132, 132, 140, beside 78 for version 6 | 132, 135, 139, beside 85 | 860: twelve cores at 14 µs. That disk allows about 210. |
| CPU for each, µs | Not kept | 74, 76, 74, so ten of the twelve cores compute | 14 |
| With keys | 52, 45, 58, beside 55 | 83, 71, 64, beside 60 | |
| The median freeze, ms | 89, 77, 101, beside 89 | 58, beside 84 | About 20 |

**Plain commitments gained nothing.** Applying takes 41% fewer instructions and the host allocates under half as much, and neither shows in the rate. A build from halfway, with [both remedies for moving leaders](leaders-at-the-peak.md), gave 141, 135 and 147 on another such machine.
The reason is that a commitment's time is spent in bringing memory to cores, and [fewer instructions bring no less](fewer-visits.md).

## Three servers, by part

µs for a commitment over all three, from the shares of one profile by `perf`, of a busy machine with a disk. They are scaled to the 60 µs of a quiet run, which kept 156,000 a second.
This is before [fewer visits](fewer-visits.md), and before entries were sealed from memory.

| Part | µs | The bare model |
| --- | --- | --- |
| Applying, on three replicas | 12.5 | 10.5 with the next row, and all hashes |
| The host: deciding; results; calls | 10.0; 3.6; 2.0 | |
| The gateway and dispatch | 2.0 | None |
| Sealing; checkpoints; their files in the kernel | 4.7; 3.3; 3.2 | 0.8 of copies |
| Raft and the log; packing; links | 3.5; 0.4; 0.6 | None |
| The kernel: sockets; the log | 1.9; 1.3 | 2.6, with its files |
| Allocating 8 KB; marking; write barriers; sweeping | 3.5; 1.7; 1.0; 0.9 | None |
| The scheduler, with its futexes | 2.7 | None |
| Page faults | 0.5 | |
| Standbys, which stop at this rate, and weighing | 0.3 | None |

With fewer visits, the host and the gateway went from between 1.1 and 1.4 times applying to between 1.0 and 1.2, in three and five profiles of a busy machine.

**What stands in the way** of 25 µs:

- **No line is large.** In the host and the gateway, the largest after the socket's write is the entry's hash, at 0.5 µs. The next twenty have 0.1 to 0.3 each, and nearly all are a first touch of some memory.
- **The cores are 80 to 85% busy.** A save takes 11 ms: 4 until its round, 7 until its applier, and 0.3 there. Of the 7, a flush is 2. On a disk in memory one run had the same 7, so most is waiting for a core on whichever server is then the slowest.
- **Each record is a generated message.** A commitment allocates 2.7 KB of small objects on its leader, and 3 KB of the log's bytes on the three.

Next, in order:

1. Use a commitment's record, its promise and its receipt again. That needs performers and receivers to give up keeping them. It is about 2 µs, by the profile.
2. Receive frames into pooled buffers, and unpack into those. They are a fifth of all bytes allocated.
3. Move the report and the rare fields out of an attempt, which has 14 lines and is touched in three visits.
4. Time each by [switches within one run](fewer-visits.md#timing-small-changes). Whole runs cannot show them.

One caller's wait was not worked on.
