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

The runs are [below](#the-figures-that-these-replaced). The terminal was not run again, and no phase was traced.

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

## Three servers, with longer holds

Short holds leave sealing out, so the main figures were taken again with holds of 15 to 40 s: commit d327057a beside version 6, three runs each in turn, alone on 32 cores.
No request failed and no answer was wrong. Rates are the median run, and faults are pooled. Withheld cores are the machine's steal time over each command.

| | Version 7 | Version 6 | The aim | Cores withheld: version 7; version 6 |
| --- | --- | --- | --- | --- |
| Commitments a second; CPU each | 157,600; 69 µs | 70,400; 140 µs | 2.4 times: **missed**, at 2.2 | 0, 0, 0.03; 0.40, 0.01, 0.57 |
| With keys | 86,700; 127 µs | 48,800; 203 µs | 2.4 times: **missed**, at 1.8 | 0, 0.06, 0; 0.01, 0, 0 |
| By HTTP, with keys | 59,500; 189 µs | 37,300; 278 µs | 2 times: **missed**, at 1.6 | 0.02, 0.05, 1.22; 0.25, 0.38, 0.01 |
| Steps | 376,100; 27 µs | 309,500; 27 µs | 1.5 times: **missed**, at 1.2 | 0, 0.03, 0.15; 0, 0.01, 0 |
| p99 of commitments; of steps, ms | 438; 131 | 803; 494 | 250; 100: **missed** | |
| One caller's median wait, ms | 0.88 | 1.01 | 0.8: **missed** | 0, 0, 0.03; none |
| Freezes: the median, and nine in ten, ms | 63, 97 | 109, 259 | 45, 70: **missed** | 0, 0.15, 0.74; 0, 0.61, 0 |
| Each run's median freeze | 55, 63, 86 | 94, 126, 86 | | |
| Kills: the median, and the worst | 72, 301 | 91, 269 | 60, 110: **missed** | 0, 1.26, 0; none |
| The next action after them: the median | 67 | 236 | 130: met | |
| A server's peak memory under commitments, GB | 1.6 to 1.7 | 1.2 to 1.3 | | |

- **The 2.2 flatters.** The host withheld time in two of version 6's three runs of commitments. Beside the other, which kept 80,700, it is 2.0.
- The kill of 301 ms was in the run with 1.26 cores withheld. The worst of the other twelve took 114 ms.
- In version 7's third run of freezes, a request waited 368 ms at a time that is charged to no fault.
- Kills left 5, 5 and 0 commitments in doubt that had never started, and 8, 7 and 5 on version 6. Freezes left none.

[Later runs](version-7-beside-its-aims.md) have replaced these in the manual.

### Each run

Version 7 at commit d327057a and version 6, in three runs each in turn. The first four rows are of `tessel bench --local --server-cores 4 --warmup 3s --seed 8123 --concurrency 16384`,
and give thousands a second, the p99 in ms, and the servers' CPU for each in µs. The last three are of [`bench/failover`](../docs/reference/performance.md#time-away) with `--every 5s` and that seed, and give the median fault, nine in ten and the worst of all three runs, in ms.

| | Flags | Version 7 | Version 6 |
| --- | --- | --- | --- |
| Steps | `--duration 15s` | 421, 376, 334; 115, 131, 163; 23, 27, 31 | 365, 290, 310; 340, 494, 590; 26, 33, 27 |
| Commitments | `--duration 40s --action process` | 170, 156, 158; 387, 438, 457; 64, 69, 69 | 70, 81, 66; 803, 766, 946; 140, 127, 146 |
| With keys | `--duration 25s --action process --keys` | 93, 72, 87; 602, 709, 602; 119, 154, 127 | 54, 46, 49; 999, 1,049, 1,130; 183, 224, 203 |
| By HTTP, with keys | `--duration 15s --action http --keys` | 63, 60, 44; 664, 762, 1,393; 180, 189, 246 | 38, 31, 37; 1,393, 2,032, 1,688; 266, 328, 278 |
| One caller's median wait, ms | `--duration 3s --concurrency 1` | 0.86, 0.88, 1.29 | 1.01, 1.15, 1.01 |
| Time away over 30 freezes | `--faults 10` | 63, 97, 151 | 109, 259, 343 |
| Over 18 kills | `--fault kill --faults 6` | 72, 114, 301 | 91, 153, 269 |
| Until the next action, after those kills | The same | 67, 121, 260 | 236, 429, 490 |

### The fleet

The same commit ran each of the four scenarios once. Every promise held, and each missed only its limit on p99.

| | Result | The aim on one machine | Cores used; withheld |
| --- | --- | --- | --- |
| The storm's sync; its bystanders' p99 | 50.8 s; 76 ms | 45 s; 50 ms: **missed** | 25.5; 0.4 |
| Bystanders' p99 in the drain; in the long journal | 41; 41 ms | 100 ms: met | 25.9, 23.9; 0, 0.1 |
| The peak's p99; its servers' CPU an event | 20 ms; 292 µs | 18 ms; 220 µs: **missed** | 23.3; 0 |

In the storm, the six sites' worst 5 s had 145, 56, 54, 173, 56 and 97 ms. The generator was late by 16 ms at its p99, which the waits include.
Of 14.5 million steps, 196 expired and 1,209 were refused as offline. None was a bystander's.

### Freezes near the peak

Do [spare threads](fewer-visits.md) slow a failover? `bench/failover --rate 250000 --faults 6 --every 5s` ran twice with them, and twice with `GOMAXPROCS=4` on the servers alone, in turn.
I took that rate for two thirds of the peak. It was too high: the busiest server used 3.4 to 3.8 cores about when the faults began, and a site that lacks a server for 2 s in every 5 never caught up.
So all four runs failed with errors, and the ones shown were the client's refusal of more than a million requests in flight. No answer was wrong.

| | With spare threads | Without |
| --- | --- | --- |
| The longest wait at the first freeze, s | 7.6; 1.9 | 1.4; 0.7 |
| At the other five | 8.5 to 25; 11 to 19 | 4.3 to 20; 5.5 to 21 |
| Errors, of 9.2 million requests | 2.2; 1.6 million | 2.1; 1.6 million |

These time a backlog, and not a takeover. The first freeze was worse with spare threads in both pairs, but two pairs settle nothing, and version 6 was not run.
Next: single freezes 20 s apart at 150,000 and 200,000 a second, both ways and beside version 6.

### The figures that these replaced

Version 7 at commit 4dad41f0 and version 6, in three runs each in turn. The first four rows are of `tessel bench --local --server-cores 4 --warmup 3s --seed 4409 --concurrency 16384`,
and give thousands a second, and then the p99 in ms. The rest are of [`bench/failover`](../docs/reference/performance.md#time-away) with `--every 5s`, and give the median fault, nine in ten and the worst of all three runs, in ms.

| | Flags | Version 7 | Version 6 |
| --- | --- | --- | --- |
| Steps | `--duration 8s` | 410, 432, 365; 121, 111, 159 | 377, 402, 358; 296, 346, 286 |
| Commitments | `--duration 15s --action process` | 132, 135, 139; 452, 360, 374 | 85, 92, 81; 794, 1,056, 1,044 |
| With keys | `--duration 12s --action process --keys` | 83, 71, 64; 651, 737, 753 | 60, 62, 51; 811, 675, 864 |
| By HTTP, with keys | `--duration 8s --action http --keys` | 59, 59, 62; 749, 606, 442 | 41, 43, 37; 1,146, 1,114, 1,286 |
| Time away over 30 freezes | `--faults 10` | 58, 82, 251 | 84, 136, 348 |
| Over 18 kills | `--fault kill --faults 6` | 72, 115, 131 | 108, 160, 165 |
| Until the next action, after those kills | The same | 69, 113, 125 | 295, 388, 461 |

The fleet:

Last measured on version 4, with files much like these, while a lone flush took 0.17 ms or more and other work took a few cores. Every promise held, and **every limit on p99 was missed**.

| Scenario | Figure | Result | Limit |
| --- | --- | --- | --- |
| `peak` | p99 | 217 ms | 10 ms |
| `drain`; `long-journal` | Bystanders' p99 | 667; 110 ms | 20 ms |

`reconnect-storm` ran once on version 7, alone on 32 AMD EPYC cores, of which it used 25.5. Flushes took 1.2 ms at the median, and 7 ms at the p99. Every promise held.

| Figure | Result | Limit |
| --- | --- | --- |
| Until half, nine in ten and all of the tractors had [synced](pacing-a-storm.md) 5.1 million steps | 41, 43 and 45 s | 60 s |
| Bystanders' p99, which was worst after the sync, beside a flush of 73 ms | **62 ms** | 20 ms |
| Servers' CPU an event | 213 µs | |
