# Carrying requests in batches

## Problem

Of a step's 24 µs at peak, the way from the stream to the proposal and back took 7.8. The Go client and the load generator took 5.7 more.
A request had five records and four closures, and took 14 locks. [An earlier try](turns.md) had turned batches down, for fear that each rule would be written twice.
A prototype with none of the rules did the servers' part in about 1.1 µs besides gRPC. The aim was 2. This reached about 5.3.

Figures are from `tessel bench --local --server-cores 4 --concurrency 8192` with the data in memory, on 32-core AMD EPYC virtual machines.
"Quiet" ran nothing but two such clusters at once, in runs of 4 or 5 s. "Busy" had other work on the same cores, which moved a step's CPU by a quarter from run to run.
There a part was judged by its samples in a profile, over those of the leader's SHA-256, whose work is fixed. Rented nodes of 8 cores were noisier still, and were given up.

## Options

| Option | Verdict |
| --- | --- |
| A fast path beside the old one | Not built. Two paths must never differ in a verdict. |
| Each layer takes a batch, and a request leaves it only as a state of its subject | Kept. The host's rules for one subject did not change, and neither did the desk's for one journey. Only what carries requests between them did. |
| One ring of steps for each shard, in the host | Not needed. A proposal is answered whole and in order, so `route` keeps one record for each, and the proposal lists its steps. |
| The shard's goroutine also lands the results | Not built. It adds a wake-up to every answer, and a slow handler would delay the answers of others. Landing runs no handler, so the applier does it, 16 steps at a time. |
| The stream's reader finds the subjects, and learns at once which are held | Replaced. It moved every subject's memory through a third core. The host now returns what it does not hold, at the price of one hand-off for a subject that is elsewhere. |

The desk has one record for a batch. It makes a journey of a request only if the host returns it, refuses it as moving, or has kept it for 700 ms, or if the leader changes.

Two things had to be added, since steps and receipts now wait for their batch. The crew's watch, which sent help after 1 ms, also sends the steps that wait and admits
what has arrived. And receipts leave before any handler runs.

## What each change gained

One profile each, busy, scaled to that run's CPU for a step:

| Part, µs | Before | After |
| --- | --- | --- |
| Reading, checking, and giving to the subject | 1.63 | 1.05 |
| Turns, without the next row | 3.65 | 2.97 |
| Encoding the command and passing it to the replica | 0.63 | 0.39 |
| Landing and answering | 1.00 | 0.70 |
| Receipts, the Raft entry and gRPC's sockets | 0.90 | 0.59 |

Quiet, the commit "Carry requests and steps in batches from the stream to the log and back" against its parent, three runs in turn:

| | Before | After |
| --- | --- | --- |
| Thousands a second | 347, 474, 463 | 438, 503, 482 |
| Servers' CPU for a step, µs | 29.8, 22.5, 22.8 | 23.3, 20.4, 21.3 |
| At 50,000/s on the disk: CPU, µs | 101, 102, 97 | 102, 102, 99 |
| The same: p99, ms | 7.0, 6.3, 7.9 | 6.0, 6.3, 6.4 |

The first pair was the machine's first. At 50,000/s a batch holds a few requests, and the cost is in wake-ups.

### The client

It now encodes a request on its caller's goroutine, and sorts a batch outside its lock. The generator reuses its requests, and checks answers a batch at a time.
On four cores, against gateways that answer after 3 ms and save nothing, with 16,384 in flight, busy:

| | Thousands a second | CPU for a step, µs |
| --- | --- | --- |
| Before | 1,083, 857, 996 | 3.3, 4.1, 3.4 |
| After | 1,356, 1,399, 942 | 2.6, 2.5, 3.1 |

So the old client was already cheaper than 5.7 µs when it was saturated: about 2 µs of that figure were wake-ups and system calls on cores that were half idle.
Beside real servers at 420,000/s it still takes 4.1 to 4.6 µs, where the old one took 5.1 to 5.3 at 480,000/s. No part of what is left is over a tenth of it.

## Tricks, each by itself

| Trick | Without it | Verdict |
| --- | --- | --- |
| Fetching memory ahead, in the host | This path took 20.3 and 20.2 hashes' time, against 16.9 and 18.2 (busy). Three quiet runs of the whole could not tell them apart. | Kept |
| The same in the client and the generator | 5.9, 5.9, 5.5 µs against 5.0 to 5.4 (quiet) | Kept |
| Sockets that do not tell Go's scheduler | At 50,000/s, p50 3.3, 3.0, 2.9 ms against 2.9, 2.8, 2.6, but CPU 124 to 134 µs against 138 to 147 (quiet) | Kept, for the wait |
| A busy client's pause of 150 µs between batches | At 50,000/s, p50 2.6, 2.8, 2.6 ms and CPU 144 to 146 µs, against the same figures. At peak the servers were no different, and the client took 4.1 to 4.6 µs (quiet). | Removed |

These ran on one machine only.

## Tried and dropped

| Change | Result |
| --- | --- |
| A pause that grows to 600 µs after large batches | 25.4, 23.4, 24.2 µs against 23.8 to 25.7 (quiet). A saturated server makes its own batches. |
| Help comes only if turns are slow | 26.0, 23.9, 24.3 µs, against the same |
| The client reuses its calls, through `sync.Pool` | 3.1 to 3.7 µs against 2.4 to 3.1 (busy) |
| A draft is cleared in place | Landed on a guess, and taken back: 189 ns against 162. The cost is in write barriers. |
| Flights are allocated 16 at a time, and ids are indexed by a hash | 16.9 and 18.2 hashes' time against 17.0 and 16.9 (busy) |
| Every flight, request, receipt, proposal and Raft entry's buffer is reused, unsafely, to see the most that it could give | 22.2 to 23.8 µs in five quiet runs, against 22.7 and 23.0 in the two that matched them; the machine's first pair gave 30.6 and 32.5. I had expected 1 µs. Reused memory is probably as cold as fresh. |

## The collector

A step makes 6.3 KB of garbage over the three servers, 2 of them on this path. Marking, allocating and write barriers were a fifth of the profile, since
a server at peak filled its 256 MiB of room three or four times a second. Quiet, each as the first run of a round, beside a second cluster:

| Room | Thousands a second | CPU for a step, µs | A server's memory, GB |
| --- | --- | --- | --- |
| 256 MiB | 309, 454, 446 | 32.5, 22.7, 23.0 | 0.82 to 0.83 |
| 768 MiB | 445, 490, 576 | 23.4, 21.3, 18.1 | 1.69 to 1.73 |

As the last run of a round, they gave 374 to 392 and 492 to 585 thousand. So this is the largest single gain here, and it doubles a server's memory at peak.
The room now follows the rate: a second's garbage, up to 768 MiB, and no more than `cache_mib` allows. At 50,000/s a server makes about 130 MB a second, and gets what it got before.

## Bystanders

One client sent 1,000 small steps a second for 3 s, while another process did the harm. Three servers of two cores shared a rented node of 8, with the data on its disk.
The figures are the bystander's p50 and p99 in ms, as medians of six runs on three nodes, in turn with 09dcc66. No request of the bystander's failed.

| Beside | 09dcc66 | Now |
| --- | --- | --- |
| Nothing | 1.1, 3.7 | 1.2, 7.7 |
| 64 callers of a handler that sleeps for 20 ms | 2.5, 7.4 | 2.3, 10.3 |
| 8 callers of one that spins for 0.5 ms | 2.3, 11.3 | 2.0, 11.1 |
| One subject with 2,048 in flight | 10.5, 71 | 10.5, 58 |
| Two callers with events of 512 KiB | 11.5, 52 | 10.3, 54 |
| 200,000 in flight | 355, 649 | 131, 285 |

The hot and the large rows were taken before the two cures below, and the last before the second. These runs began 2 s after their servers did.
The first row's p99 is worse by as much as the second's, and that was not traced. It seems to belong to the start: over 20 s, `tessel bench --rate 1000` gave 3.4, 9.8 and 3.9 ms on those nodes, and 09dcc66 gave 5.5, 8.3 and 4.9.

Two things were worse at first.

- **Overload.** On the quiet machine the p99 was 230 to 268 ms, against 185 to 200. Everyone waits behind the requests that a server works on, so those are now 8,192 and not 16,384.
  On the nodes that took the p99 from 633 to 285 ms, and the flooder's rate from 200,000 to 223,000/s. The price is that one stream's share is halved too.
- **Handlers that spin.** The p99 was 11.5 ms against 9.1, with only the batches added. A decided step waited behind the next handler, for a timer that is late on full cores.
  Now a kind that has been slow sends those steps first. That gave 11.1 against 11.7 without it, and 11.3 for 09dcc66 in the same runs, so the noise is as large as the gain.

## What is left

| Part | µs |
| --- | --- |
| What a step must have: the handler 0.45, its checks 0.15, the entry 0.2, two hashes 0.4 | 1.2 |
| Decoding and checking the request, encoding the receipt, gRPC and its sockets | 1.0 |
| The subject's line, turn and flight, with fetching their memory | 2.1 |
| The command, the Raft entry, and passing batches between layers | 1.0 |

The first two rows alone pass the aim. The third is what the prototype had no counterpart for: a subject there was a row of a flat table, with no state of the application's,
no repeats that join a request in flight, and no handler that may hang.

## The whole, with everything else that changed

`bench/run --tests peak,waits` on a quiet machine with its disk, three runs, after the store, the log and sealing had changed too.
Tessel and 09dcc66 held their peaks for 30 s, and PostgreSQL for 6. Waits were taken for 5 s at 50,000/s. Every answer was right.

| | Now | 09dcc66 | PostgreSQL |
| --- | --- | --- | --- |
| Peak, thousands a second | 341, 397, 360 | 392, 393, 400 | 347, 423, 377 |
| CPU for a step, µs | 29, 24, 28 | 25, 24, 23 | 17, 13, 15 |
| p99 at 50,000/s, ms | 6.5, 6.8, 4.5 | 4.6, 4.0, 5.0 | 5.2, 4.4, 4.8 |
| Its CPU for a step, µs | 132, 132, 129 | 107, 108, 110 | 69, 68, 68 |

So both aims are missed, and none of the gains above shows in a run of 30 s. Every other figure here came from runs of a few seconds in memory, which was my mistake:
those end about when sealing begins. One busy profile, 12 s into a run on a disk with two cores a server, had applying at 23%, checkpoints at 20%, the host's turns at 15%,
sealing at 10% and compactions at 3%. That run cost 17.7 µs a step, so it does not explain the 24 to 29. No run of 30 s was profiled, and the larger heap was not tried by itself in one.
