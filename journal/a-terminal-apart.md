# A terminal on separate machines

## Questions

On one machine, 20 servers, 800 tractors and their callers share 32 cores and one disk. The storm's worst 5 s there came from that disk, in all sites at once. So such a run cannot say whether a tail is the product's own.

1. How much longer do bystanders wait in a terminal's storm, drain and long journal than when it is calm? The aim is twice at most.
2. With ten times its events and subjects, does every promise hold, and do 48 million offline steps sync in five minutes? One machine cannot make that load.
3. How long is a subject away when a server or a rack loses power or freezes, and how soon is a site calm after all lose power?
4. What does each of 20 servers keep at the peak, beside each of 3?

That takes 20 machines of 4 cores, one of 8 for the callers, and eight of 8 for the tractors.

## The machines

**They were too noisy to answer the first question well.** Their hosts withheld 2 to 56% of a server's cores over a run, and up to 69% over 5 s. A calm p99 was 61 to 124 ms, where it has been 14 on such machines.
So a ratio to the calm p99 is flattered, and no wait below is the product's own. What they do show is a site on machines that stall all the time: 13 and 18 runs were fenced needlessly in two storms of 210 s.
Each figure is of one run. The builds were the main branch as it changed, before "Keep a returning follower's limit while the other is merely late" or at it.

## The storm and the drain

| Scenario | Shards | Steps | Bystanders' p99 in the worst 5 s; the calm p99, ms | Result |
| --- | --- | --- | --- | --- |
| `one-site-storm` | 24 | 6.4 million | 125; 93 | 4.8 million synced in 32 s |
| The same | 60 | 6.4 million | 118; 61 | In 29 s |
| `one-site-drain`, with a server killed 0.2 s into its drain | 60 | 833,000 | 87; 124 | Drained in 0.7 s. The longest wait was 0.5 s. |
| `one-site-drain-tenfold`, likewise | 24 | 8.3 million | 325; 277 | Drained in 0.3 s. The longest wait was 0.4 s. |
| `one-site-storm-tenfold` | 60 | 91 million | 633; 215 | Half synced in 3 min 5 s, and all in **4 min 10 s** |

Every promise held in each, and no step was rejected. The long journal was not run.
In the tenfold storm one of the eight machines of tractors made its steps up to three minutes late, so less than 48 million were waiting when the cut ended.
In the plain storm a server used about a fifth more CPU with 60 shards than with 24.

**The tenfold storm was first judged broken,** with 381 stale reads and 6 actions before their release. I had declared that the clocks differed by 100 ms, without measuring them, and the two cases that were shown missed that by a hair.
Measured after the run, the machines that wrote the record were up to 168 ms apart. With 175 ms declared, the same record passes. Measure first, as [the manual](../docs/internals/simulator.md#on-separate-machines) says.

## What broke at ten times the load

The first two tenfold storms also had ten times the calls to offline tractors, 200 a second. Neither synced in time, and neither was judged. **The scenario now has 20, so that case is still a miss.**

| Cause | Evidence | Outcome |
| --- | --- | --- |
| **Callers poll for queued requests.** A tenth of those calls wait in inboxes for minutes, and each caller asks twice a second. | About 45,000 lookups a second took 40% of the servers' CPU. In the first run they filled the callers' one machine, whose retries then cut its saves from 33,000 a second to 3,000. | Not fixed. The callers are now spread over nine machines. A lookup that waits for the outcome would end it, and is a new feature. |
| **An upload looked each id up in a long inbox.** | Half of the cost of applying uploads | An inbox of up to 128 items is [read once for a block](ids-in-blocks.md). That share fell only to 40% in the next run, since the scan is dear too. It was not timed by itself. |
| **Stalls passed for the storm's doing.** Credit was cut whenever commands took 20 ms longer than at their calmest. | With no load left and half of their cores idle, the servers still took only 140,000 steps a second. | Fixed, below |

A server's calm latency only falls during a storm, so it ends near the least that it has seen. The mark now lies 20 ms above what nine calm reviews in ten stay under. On a quiet site the two are a few ms apart.
[A tolerance for jitter](reconnect-storm.md#a-tolerance-for-jitter) was once taken out, because it let a storm run faster than it had to. This one gives no more than the schedule needs.

| A backlog of 8 million, at ten times the load | The calm latency and 20 ms | The rough latency and 20 ms |
| --- | --- | --- |
| Mean credit over what the schedule needed, on three servers 25 to 30 s in | 3 of 13, 7 of 20, 9 of 32 | 12 of 19, 15 of 24, 12 of 17 |
| Steps that one machine's tractors still had after 40 s | 349,000 | 155,000 |
| A model in which stalls average 50 ms: the sync | 217 s | 53 s |

Those two runs were not judged, and their bystanders' waits were not kept. So what the extra credit costs bystanders is not known.

**A wrong guess.** Growing the stacks of unary calls was 6% of the servers' CPU. Growing each at once, as it begins, gave 175, 244 and 277 µs a lookup against 292, 271 and 244 on a busy machine. It was not kept.

## Faults and the peak

These are of `tessel serve` with 60 shards on four racks, under `bench/failover --server`. A loss of power was a freeze of 2.5 s and then a kill, so unflushed writes stayed. No answer was wrong.

| | The longest wait of each, ms | The aim |
| --- | --- | --- |
| A server that leads loses power | 85, 89, 209, 289 | 70 |
| One freezes | 94, 105, 121, 258 | |
| A rack of five loses power | 161, 175, 639 | 150 |
| One freezes | 166, 171, 206 | 150 |
| All are killed, and start 3 s later | 6,371, so 3.4 s after the start | 2.5 s until calm |

In the 100 ms before the faults of 209, 289 and 639 ms, requests already waited 207, 117 and 591.

| Commitments | A second | p50; p99, ms |
| --- | --- | --- |
| 20 servers, with 48,000 in flight for 30 s | 349,000 | 58; 1,606 |
| The same at 70% of that, for 20 s | 243,000 | 47; **1,073** |
| 3 servers, with 7,200 in flight for 15 s, twice | 111,000 and 64,000 | 56; 175, and 88; 823 |

Each of 20 keeps 0.47 or 0.82 of what each of three does, so that question is still open. With 24 shards, 20 had kept 277,000 with a p99 of 4 s.
At the peak the servers were 9 to 34% idle, so the work is now even. They logged 20 fences or verdicts of slowness in that run, and those are the first suspect for the tail.

## A second visit

### Questions

One machine is never calm, and its servers share their cores and one disk. So it cannot say:

1. How many needless failovers does a calm, busy site have in an hour with [the quicker detector](a-quicker-detector.md), beside version 6? The aim is two at most.
2. On the same 20 machines, how do versions 6 and 7 differ when a server, a rack or all fail, and at the peak?
3. What do bystanders wait in the long journal, which has never run apart?

The first takes three sites of 20 machines of 2 cores, as its earlier count had, each with one of 4 for its callers, for 30 minutes: two of version 7 and one of version 6.
The others take 20 machines of 4 cores and two of 8, for about 20 minutes.

Four minutes in, version 7 had six times version 6's needless failovers. So a fourth such site asks, for a few minutes: is that because it forgets the gaps that follow a suspicion?

### Needless failovers

**Both versions miss the aim by far on these machines, and version 7 by twice as much.** Whether it is met on machines that do not stall is still unknown.

Each site took `bench/failover --server --duration 30m`, with no fault, and all three ran at the same time. So version 7's hour is two sites of 30 minutes. It was commit 8d4c6591.
With default settings it has 60 shards here, and version 6 has 24. The machines' traffic goes through tunnels on their own cores, which were about 70% busy.
Each site saved 91 million events, and opened a commitment with one in a hundred. No answer was wrong, and nothing was left in doubt.

A failover here is a server that logs a fenced run within 1 s of a suspicion of it, counted once a second. A stall is a half second in which a core kept a real-time sleeper waiting for 25 ms.

| | Version 7 | Version 7 | Version 6 |
| --- | --- | --- | --- |
| **Failovers in 30 minutes** | **89** | **86** | **43** |
| In each 5 minutes | 14, 16, 13, 27, 11, 8 | 10, 14, 9, 15, 24, 14 | 2, 5, 5, 8, 14, 9 |
| Those just after a stall of that machine's cores, of 15 ms or more | 34 | 29 | 21 |
| Runs that they fenced | 185 | 205 | 57 |
| Suspicions | 1,205 | 725 | 658 |
| Times that two or more suspected one server; those that fenced it | 179; 69 | 143; 67 | 97; 31 |
| Times that a server called itself slow | 35 | 27 | 29 |
| Time withheld from the median server; the worst; the callers, % | 9; 37; 9 | 8; 16; 7 | 6; 37; 7 |
| Stalls | 1,549 | 294 | 1,662 |
| p50; p99; the longest wait, ms | 21; 92; 2,013 | 21; 186; 1,579 | 18; 73; 2,218 |
| The p99 of the median 5 s, ms | 65 | 81 | 59 |
| Spans of 5 s with a wait over 500 ms, of 360 | 19 | 12 | 11 |

The second site's load fell behind its schedule by up to 814 ms, against 229 and 149, and its waits include that. Version 7 waited longer in both sites, but its machines also lost more time, so this does not say whose doing that was.
The time withheld from each server, in order and in %:

- Version 7: 6, 8, 8, 34, 9, 9, 36, 10, 9, 17, 9, 9, 8, 4, 5, 9, 11, 3, 10, 37.
- Version 7: 5, 7, 8, 10, 8, 8, 16, 10, 8, 14, 13, 6, 4, 16, 6, 3, 3, 7, 3, 10.
- Version 6: 3, 5, 5, 5, 31, 6, 14, 32, 8, 4, 5, 5, 11, 5, 7, 37, 3, 6, 4, 7.

**The patience of 15 ms played no part.** No suspicion was logged under 25 ms, so a rough site does keep its 30.

**A wrong guess.** Version 7 soon forgets the gaps that come within a second of a suspicion, so I thought that a rough site never learns. With that exception taken out, the fourth site still had 15 failovers in four minutes, where the others of version 7 had 12 and 7 in their first four.

**Most of them take no shard.** The fourth site then ran version 7 for three minutes, with a log line for each fence and each new leader. Some server was fenced 22 times:

| What it lost | Times |
| --- | --- |
| Shards that it led, by an election | 4 |
| Only runs in other servers' shards, of which at least one's leader suspected it too | 5 |
| Only such runs, on the word of two other servers | 13 |

The last sort is new, with "Fence a run that any two servers suspect", which saves those runs' subjects 320 ms in a real failure. It is the likeliest cause of the difference, and more shards are another. No build without it was run, and nothing was changed.
The count above gives only 9 for those three minutes, since a host hears late, or never, that an idle run was fenced. So that count is too low for fences, and too high for elections. Four elections in three minutes are still 80 an hour.

The first four minutes misled: version 6 had one failover in them, and more later.

### Faults beside version 6

These are of commit 8b52b9f2 and then version 6, once each, on the same 20 machines of 4 cores in four racks, at 50,000 events a second.
A freeze lasted 2 s. A loss of power was a freeze of about 1.5 s, then a kill that dropped unflushed writes, and a start 2 s later. The machines' clocks were up to 41 ms apart, so each froze by its measured offset, and a rack's five did within 6 ms by those.

| The longest wait of each, ms | Version 7 | Version 6 | The aim |
| --- | --- | --- | --- |
| A server freezes | 126, 151, 216, 279 | 118, 144, 176, 542 | |
| One loses power | 186, 186, 513 | 154, 174, and 137 for one that led nothing | 70 |
| A rack freezes | 142, 202, 230 | 201, 327, 500 | 150 |
| One loses power | 171, 270 | 402, 451 | 150 |
| All lose power at once, and start 3 s later | 11,380 | 10,044 | |
| From their start until the last wait of over 1 s had ended | **8.5 s** | 7.4 s | 2.5 s |
| Time withheld from the median server; the worst; the callers, % | 10; 47; 23 | 7; 35; 45 | |

With no fault, the longest wait of 5 s was 80 to 440 ms. So one server's figures are mostly the machines' own, and do not tell the versions apart: the waits of 279 and 513 ms were of requests due a second after the fault.
A rack's loss does look about half as long in version 7. The return of all is slower than the 3.4 s above, which kept unflushed writes. It was not traced, and the callers' machine lost a fifth to two fifths of its time meanwhile.
Version 7 gave no wrong answer. Of its commitments, 20 never started and were left in doubt, as the target has no check; of version 6's, 16.

**Version 6's run failed its check,** so its figures are only a guide. One HTTP subject's first event was acknowledged, and five seconds later its journal was empty. That was before the first fault. The check counted 34 wrong answers, and the ten that it showed were all of that subject.
It was very probably my script's fault. The load began 0.34 to 0.66 s before the servers of the last run were killed and wiped, at the same addresses and under the same site's name, so those could acknowledge it.
Its neighbours were all saved within 0.35 s of the new site's founding, so their requests were already waiting. The old data was gone, so that is not proved, and the run was not repeated. Stop the old site before you start a load.

### The peak beside version 6

**These figures are nearly worthless as a measure of scaling.** A closed loop waits for the slowest machine. Among 20, the worst lost 45 to 52% of its time and the median 9 to 14%; in the sites of three, none lost over 11%.
Each is one run of `tessel bench --action process` for 20 s, from two machines of callers. No answer was wrong.

| Commitments | Version 7 | Version 6 |
| --- | --- | --- |
| 20 servers, with 48,000 in flight: a second | 198,000 | 138,000 |
| Each machine of callers' p99; the longest wait, s | 3.4, 3.7; **13.9** | 2.7, 4.8; 10.0 |
| The p99 at 70% of that version's peak, ms | 241 | 208, 214 |
| Two sites of 3, with 7,200 in flight each: a second | 58,000, 73,000 | 45,000, 46,000 |
| Each of 20 over each of 3 | 0.52, 0.40 | 0.46, 0.45 |

The storm, the drain and the long journal were not run, since the fourth site had taken their share of the machines' time. The long journal has still never run apart.
