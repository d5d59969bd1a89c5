# Pacing a storm

**Problem.** 800 tractors return with 4.8 million steps. Version 6 took about 100 s to sync them, and held bystanders' p99 at 255 ms. The aims are 45 s and 50 ms.
In a profile of the sync, applying uploads was an eighth of the servers' CPU. So it was bound by credit, not by its own work: [credit](reconnect-storm.md) was cut whenever commands took 4 ms longer than usual, which on full cores or a shared disk is always.

## Before and after

| | Version 6 | Now, first in line first | Now, in turns | The hardware's limit |
| --- | --- | --- | --- | --- |
| **`reconnect-storm.yaml` as written,** alone on 32 cores, one run | About 100 s, on another day | | **44.7 s** | About 20 s: 2 KB of writes a step, at 500 MB/s |
| Half, nine in ten and all synced, s | | | 41.0, 43.5, 44.7 | |
| Bystanders' p99 | 255 ms | | **62 ms** | |
| **Its one site,** three side by side on ten cores each and one disk, one run: half, nine in ten, all, s | 84, and the rest not in 110 | 53, 74, 86 | 74, 86, 87 | About 60, for three on that disk |
| Bystanders' p99, ms | 558 | 157 | 352 | |
| **A fifth of that,** on nine cores of a busy machine, disks in memory: half, nine in ten, all, s | 8.7, 14.8, 17.8; 11.0, 18.2, 18.9 | 8.6, 14.3, 17.0; 6.9, 12.4, 15.5 | 9.3, 10.7, 11.1 | 1, for three replicas at 3 µs a step |
| Bystanders' p99, ms | 149, 122 | 173, 100 | 61 | |
| Servers' cores in that sync: computing, sending, on disk, waking | 3.6, 0.5, 0.2, 0.2 | 3.8, 0.6, 0.2, 0.3 | | |
| Their 16 threads' time spent waiting, for work or a core | 72% | 69% | | |
| Why the last were last, as inferred from the rates | Credit was at its least throughout. | The first were live again, and took the cores. | All end together. Credit was behind its schedule from the start. | |

In the whole scenario every promise held, 25.5 cores were used and none withheld, and flushes took 1.2 ms at the median and 7 at the p99.
Its worst 5 s came 25 s after the sync had ended, in all six sites at once, with a flush of 73 ms. So that miss is the shared disk's, and the storm's own tail was lower by an unknown amount.
Two more runs of the fifth were spoiled by other work on their cores: 9.3 s for the first in line, and 20.3 s in turns. An earlier run of the whole scenario timed out while its host withheld 18 cores.

## Each change

| Change | Its own gain |
| --- | --- |
| [Ids in blocks](ids-in-blocks.md) | 7.9 to 3.0 µs a step on each replica. The fifth's sync stayed near 20 s, since that was bound by credit. |
| A schedule: the least credit that ends each backlog in 35 s, unless commands take 20 ms longer | Not timed by itself, and a fifth of the backlog never needs it. In a model with waits that vary for other reasons, 100 s become 35. |
| Turns of four credits | See the table, and below. |
| A tractor's step: no question to the disk about its room, the name of its input stored in a mapped file, one spare copy from a reused buffer, no ids in the mirror | 138 to 125 µs of a simulated tractor's CPU for an offline step. In the profile they were 2.4, 4.0, 6.1 and 1.9% of it. |
| **The simulator's, not the product's:** tractors with a backlog share one thread, and not two | 125 to 92 µs, and 490 to 250 µs for a live step. The fifth's sync went from 20.0 to 9.4 s. Version 6's figures above have two threads, so much of the gain on one machine is this. |

The schedule uses Little's law: the uploads a second that the line needs, times the time for which a credit is out. A fixed rate would not know the disk, and a second tolerance alone would run the storm as fast as that allows.

## Turns

A live step costs its tractor and the servers some ten times what it does in an upload. So serving the first in line first gives the storm less room with each tractor that finishes. With turns, all new steps go in bulk until the end.
The price is that half of the tractors sync much later, and start no action until then. Turns won where cores were short, and gained nothing where the disk was. Their worse p99 there fell in the first 5 s, when the two designs hardly differ.
The evidence is thin. They were chosen for a second reason too: a tractor that was away for 30 s no longer waits for every ten-minute backlog ahead of it. The other design is the commit "Give a storm the least credit that ends it in time".

## Wrong guesses

- That the ids were the cause. They doubled the cost of a part that was small.
- That an offline step could come near its floor, a write and a flush of about 10 µs. With 800 tractors on nine cores every step starts with cold caches, and no function has over 5% of it. It is still 90 to 110 µs: under half in the host, a sixth in the simulator's caller, and a seventh in the flush.
- That ids with no sequence cost a tractor nothing. The host looked each up on another goroutine, for 4% of a step, until it learnt to spare a name that was made for this very attempt.

## What to do next

[On separate machines](a-terminal-apart.md#what-broke-at-ten-times-the-load), stalls held credit under its schedule, and the mark was changed.

1. The sync ran at 110,000 steps a second where the schedule asked for 145,000, so it meets 45 s with no margin. Trace the credit: the likely cause is that one slow flush cuts it by a quarter, and it then grows by one for each review.
2. Find the flush that stalls all sites after the sync. Sealing the storm's history is the first suspect. The JSON report has the flushes of each second.
3. Each step is written to three logs, whose segments are first zeroed, and to three tapes. That sets the floor, and slows every site that shares the disk.
