# A failover at the peak

**Problem.** At 250,000 steps a second, two thirds of the calm peak, [a freeze every 5 s](where-the-time-goes.md#freezes-near-the-peak) left the site behind for good.
It was not only overload: at 170,000 a second, waits still reached 6 s.

**The largest cause was that standbys stopped at 100,000 commands a second, so every failover above that was cold.** The second was the client's windows, and the third the spare threads.
Up to 55% of the peak a quiet machine now keeps up through repeated freezes. At 66% it keeps up through one, and [still falls behind](../docs/reference/known-issues.md) when they repeat.

Unless a section says otherwise, runs are `bench/failover --server-cores 4 --faults 3 --every 5s`, with 8 to 12 s of warm-up and temporary counters, on virtual machines of 32 cores with one disk for all three servers.
No answer was wrong. Runs of two and four faults did not read the journals back.

## The limit

Three servers keep 373,000 to 432,000 steps a second. Two that were working off a backlog kept 270,000 to 290,000, at 3.5 to 3.8 cores each. So 250,000 leaves a tenth to spare.
From that must come about 33,000 warm loads on each survivor, and the returning server's 185 MB, which cost the survivors a quarter to a half of one second's steps. The disk takes 550 to 700 MB a second meanwhile.
So at 66%, freezes 5 s apart are overload. At 45 and 55% there is room, and a long wait is waste.

## Results

Each cell has the longest wait of each freeze in ms, and then that of the whole run, which includes the returns.

| Steps a second | Version 6 | Before | With standbys and windows | And no spare threads |
| --- | --- | --- | --- | --- |
| 170,000 (45%) | 503, 3,556, 6,262; 6,262 | 669, 2,616, 5,296; 6,544 | 102, 84, 288; 646 | |
| 205,000 (55%) | 19,765, 16,856, 12,181; 19,765 | Four, 6 s apart: 4,593, 6,168, 14,968, 13,143; 71,000 refused | 160, 486, 735; 1,739 | 146, 207, 284; 637 |
| | | | 105, 304, 267; 737 | 140, 98, 139; 545 |
| | | | 361, 243, 297; 1,409 | 124, 402, 188; 622 |
| 250,000 (66%) | | Four, 6 s apart: 24,288, 27,114, 27,819, 22,952; 638,000 refused | 681, 13,659, 8,931; 466,000 refused | 261, 5,840, 5,395; 6,055 |
| | | | 353, 3,927, 3,702; 4,527 | 381, 5,332, 7,480; 10,353 |

The last column had `GOMAXPROCS=4` on the servers. The host withheld about 0.25 and 0.5 cores in the two runs of four faults, and under 0.1 in the rest.

**The build that was kept ran only on a machine whose host withheld 0.35 to 0.5 cores, and whose flushes took 3 to 15 ms under the faults. It fell behind there at both rates.**
At 205,000 it gave 293, 6,512 and 10,788 ms. At 250,000 it gave 603, 12,022 and 9,529, and the client refused 426,000. It differs from the last column in when the spares go.

## Standbys

A load from a stale standby checks a hash and reads a tail, both from sealed segments: about 250 µs, where a warm one takes about 50. A survivor inherits 33,000 subjects, which is 8 s of a core.
It kept 10,000 to 45,000 steps a second on full cores. Following costs about 1 µs a step, or 4% of a server.

| Option | Outcome |
| --- | --- |
| Cheaper cold loads | Not tried. Most of one is reading blocks. |
| Follow at any rate | It would take that 4% from a site that has none to spare, and cannot survive a failure anyway. |
| Only the heir follows | Not built. The follower with the longer log wins, whichever is the heir. |
| Stop by how busy the cores are | They are 55% busy at 50,000 a second, and 77% at 170,000. That says too little. |
| **Stop only under a backlog that has lasted 3 s, and not within 30 s of a fence** | Chosen. Each step also earns the follower 2 µs, so that a returning server's burst pauses no kind. |

By itself, with two freezes 7 s apart: 181 and 144 ms at 170,000; 161 and 113 at 205,000; and 393 and 5,818 at 250,000 with the data in memory.
On a machine whose survivors waited for the disk with a third of their cores idle, it gained far less: 4,593 ms for the first freeze at 205,000, as before.

## A busy subject lost its window

A shortfall of under a second's work gave waits of 5.8 s. Those were the busiest subjects'. The client narrows the [window](bugs/a-slow-subjects-backlog.md) of a subject that is answered later than others, and had two faults.

- A server often answers all of a subject's attempts at once. The client then forgot what the window had earned, though more requests waited.
- Under a backlog, rounds take 50 to 300 ms. One slow round of its shard closed the window, and a request that is sent just after a round waits longer than most.

| Three cores a server, on a busy machine, in overload | Longest wait of the busiest subjects, and of the calmest, ms |
| --- | --- |
| Before | 4,244, 827; 4,412, 1,280 |
| No windows | 2,568, 2,564; 703, 568 |
| Half the usual wait is tolerated | 2,551, 456; 1,441, 297 |
| Windows are remembered | 1,892, 1,696; 1,534, 476 |
| Both | 946, 440; 1,184, 944 |

In a scripted test with uneven rounds, a subject was still 5,000 requests of 6,000 behind with both, and with a longer average. A slow answer now also costs a window a quarter at most, and that leaves 100 to 180.
Tolerating twice the usual wait did as well, but slow subjects that filled a stream could then keep it full.

## Spare threads

They make a failover worse. At 205,000 the median freeze took 297 ms with them and 146 without, and each run's longest wait was longer than any without. At 250,000 the two cannot be told apart.
The cause was not traced. They gain [about 4%](fewer-visits.md) at a calm peak, so they now go within 10 ms of a suspicion or a change of leader, and stay away for 10 s.

## What it costs

`tessel bench --local --server-cores 4 --concurrency 16384 --duration 12s`, in turn. The first three rows are from before the change to the spares.

| | Before | After |
| --- | --- | --- |
| Steps, thousands a second; the longest wait, ms | 373, 425, 432; 538, 357, 494 | 379, 421, 398; 269, 210, 228 |
| Seven freezes at 50,000 a second: the median and the worst, ms | 49, 66 | 54, 58 |
| Commitments, thousands a second | 146 | 137 |
| The same, once settling commitments count as a backlog. The host withheld cores in the first pair. | 116, 155 | 131, 145 |

**So the peak of commitments may have lost 6%.**

## Wrong guesses

- **The log's writes through the page cache, while a replica is behind.** Without them the returning server took over 4 s to catch up, and the next freeze cost 4,102 ms.
- **Sealing should stand back.** It now seals from memory, so putting it off writes the entries twice. It was left alone.
- **Resent requests, or the reviews of open ones.** Lookups were under 4% of a survivor, and reviews did not show.

## What is left

1. A return costs more than the freeze: 550 to 650 ms. The survivors send the last 96 MiB at full speed, though they have backlogs of their own.
2. In about one failover of twelve, and more on a busy machine, one survivor wins all the shards. At 55% of the peak it cannot carry them.
3. A busy server can be suspected after 15 ms, if its site has seemed smooth. At 205,000 that once gave two needless failovers and waits of 2 s.
4. With most of a million requests waiting, the servers at times had idle cores and short queues, so the client or the load was the limit. That was not profiled.
5. Kills were not run at these rates. A restarted server's standbys are older.

**Tests.** `host.TestAHostThatKeepsUpStandsByAtAnyRate`, `standby.TestOnlyALastingExcessStopsFollowing`, `client.TestABusySubjectKeepsUpWithAServerWhoseRoundsAreSlowAndUneven`, `client.TestAWindowOutlastsTheAnswersToAllItsAttempts`, `threads.TestSpareThreadsGoAtAHurryWhateverTheLoad`.
