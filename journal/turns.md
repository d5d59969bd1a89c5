# Who gives subjects their turns

## Problem

At peak the host, the gateway and dispatch took about 10 of a step's 25 µs, counting the garbage they made. The aim was three times the rate.
This reached 1.2 times with the data in memory, and 1.1 on the disk.

Figures are from `tessel bench --local --server-cores 4 --concurrency 8192` on 16 cores of a 32-core AMD EPYC virtual machine, in runs of 4 to 12 s.
Other work kept the other cores and the disk busy, and sometimes strayed onto these. The data was in memory unless said.

Four goroutines took turns from one queue. The client sorts a batch by shard, so all four met at the same table, the same queue to the shard
and the same replica. And the one that [fetched a step's memory](memory-waits.md) was seldom the one that used it.

## Options

| Option | Verdict |
| --- | --- |
| Decide on the goroutine that reads the stream | Not built. A slow handler would stop the stream, and one core would bound a client. |
| Carry a batch as one unit, from decoding to its receipts | Not built then, and [built later](batches.md). Its requests part ways at every layer: a subject is asleep, fenced, slow or elsewhere. Each layer's rules would be written twice. After the row below, the closures, locks and lists that it would save come to an estimated 1 to 1.5 µs. |
| One goroutine for each shard, joined by others when turns wait | Kept. Slow handlers now delay their shard's other subjects by 1 to 10 ms. |

## Kept

| Change | Measured |
| --- | --- |
| One goroutine for each shard. An entry is encoded in reused room. A request is decoded from one copy. What plain steps never use is lent for a turn. Any accepted step is answered without a second turn. | Not timed one by one. Turns fell from 4.75 to 2.80 µs, and allocating from 2.1 to 1.5, in one pair. |
| Commands are encoded side by side, in 32 KiB | Submitting fell from 2.8 and 3.0% of the profile to 2.4 and 2.2%. |
| The load generator reuses memory and draws subjects ahead. gRPC's buffers come in more sizes. | The generator and the client fell from 6.3 to 4.7 µs a step, in one pair. They have four cores, so they bound the measured rate near 850,000/s. |

Runs in turn, at 6b6e974 and 78949bf:

| | Before | After |
| --- | --- | --- |
| In memory: steps a second | 386,000, 382,000, 434,000 | 481,000, 466,000, 467,000 |
| CPU for each | 25.8, 26.3, 23.4 µs | 20.9, 21.2, 21.3 µs |
| On the disk: steps a second | 228,000, 325,000, 337,000 | 321,000, 380,000, 356,000 |
| CPU for each | 27.5, 27.6, 26.4 µs | 23.9, 23.1, 24.5 µs |
| A server's peak memory | 652 to 698 MiB | 641 to 684 MiB |

Other work took 3.7 and 2.0 of the cores in the first pair on the disk. At 50,000/s nothing changed: p50 2.0 ms and p99 4.0 ms.
`Unary`, `Commitments` and `SmallBesideLarge` differed by less than their noise. `Commitments` cost 2 to 25% more CPU in four short pairs, and 9% less in a longer one.

The servers are 85 to 95% busy with the data in memory, and about 73% on the disk. So they idle for flushes, not for locks or uneven leaders.

## Tried and dropped

| Change | Result |
| --- | --- |
| A request holds its first flight | 0.2% of the profile. The cost moved to the goroutine that reads the stream. |
| Names are checked eight bytes at a time | 0.15% |
| Help comes after 8 ms, not 1 | 23.2 and 23.0 µs, against 21.9 and 22.0 |
| A profile-guided build | 20.7 and 21.2 µs, against 22.7 and 21.3. That is within the noise, and the build takes a minute more. |

Of 20 µs, turns now take 3.1, reading requests 1.4, answering 1.0 and collecting 0.8. Hashing the entry is the largest part of a turn, at 0.3.

## Two million subjects

| Change | Measured |
| --- | --- |
| Memory alone bounds the awake subjects, where 250,000 did | 164,000/s at 70 µs and 1.4 GiB, to 209,000/s at 52 µs and 1.6 GiB. One pair, which includes the changes above. |
| A table writes its fresh slots before it reads them | Copying the kernel's page of zeros was 22% of one profile, taken while the subjects were created. A whole run's system time fell from 46 and 47 s to 37 and 40 s. The rate afterwards did not change. |
| Subjects are found, and listed by recency, by number | Marking fell from 17 to 10% of the profile, and the rate rose from 219,000 to 265,000/s, in one pair. |

The collector was slowed by the order in which it met subjects, more than by the count of their parts. One collection of 500,000 idle subjects, on one core:

| Layout | ms |
| --- | --- |
| Pointers in a map and a list | 285 to 451 |
| The same, with the view inside the subject | 339 and 394 |
| Without the list | 237 and 270 |
| One array of pointers (kept) | 129 to 226 |
| The same, with the view inside the subject | 113 to 183, which overlaps the row above |

The array follows memory only while subjects stay. Where many leave and come, the gain should shrink; that was not measured.

An idle subject takes about 410 bytes besides its id and state. Waking was not made cheaper: nearly all of it is the store's reads.
Keeping sleeping subjects as plain bytes would take a third of that and no marking, but needs a snapshot at each eviction. It was not built.
