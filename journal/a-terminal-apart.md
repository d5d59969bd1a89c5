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
