# How many shards

## Problem

A site's number of shards is fixed when it is founded, and the default was 12. So a site that grew had 12 leaders for good. It should use 24 servers well and be able to use 100, at no cost to a site of three.

## Options

**Splitting was not built.** The number of shards is part of feed cursors, page tokens, the queues between shards, key claims, backups, clients' routes and the control group's id. It is the only
design that would be free on three servers and even on 100.

**More shards are not free.** Idle ones cost little, and the loop now looks only at groups with work. But at 50,000 steps a second nearly every shard has a step in every round, and each is a Raft entry,
a call to the store and a wake-up, on three servers. That is about 35 µs an entry, spread over Raft, the loop, applying and answering.

| Three servers, 50,000 steps a second | 12 shards | 24 | 48 |
| --- | --- | --- | --- |
| Separate machines, three sites in turn, five runs each: mean p50, ms | 9.0 | 9.2 | 10.3 |
| Their p99, ms | 19 to 31 | 23 to 37 | 22 to 59 |
| A server's CPU, cores | 1.36 | 1.45 | 1.57 |
| One quiet machine, three runs: p50, ms | 1.9 to 2.0 | | 2.2 to 2.5 |
| Its p99, ms | 4.4 to 5.1 | | 5.8 to 6.4 |

How evenly the planner spreads a site that grew from three, as mean work over the busiest server's. It is computed from the benchmark's traffic, with a replica as 0.6 of leading, for four histories of growth.

| Servers | 12 shards | 24 | 48 |
| --- | --- | --- | --- |
| 6 | 0.91 to 0.94 | 0.94 to 0.98 | 0.95 to 0.99 |
| 24, moving one leader at a time | 0.54 to 0.62 | 0.67 to 0.82 | 0.83 to 0.88 |
| 24, with chains of moves | 0.55 to 0.62 | 0.82 to 0.87 | 0.83 to 0.90 |
| 100 | 0.17 to 0.19 | 0.31 to 0.35 | 0.40 to 0.48 |

I first made 48 the default, and went back to **24** for the cost on three servers. With chains it spreads over 24 servers as well as 48 does. **A site of 100 then gets about 33 servers' worth**, and 25 of its servers hold no replica.

## What else stood in the way

| Finding | Change |
| --- | --- |
| Witnesses stayed where they were first chosen, so on a grown site the fourth and fifth servers witnessed everything. | They follow an even spread, computed from the map once nothing moves. |
| A server that led two shards often shared no group with the one that led none. | Up to four leaders move as a chain. |
| A changed default would have locked out every site whose settings name no number. | Such a process takes its folder's number, or that of the site that refuses it, and a restore takes the backup's. |

Preferring moves that make fewer sets of three gave 22 sets in place of 32 on 24 servers, for 14% more moves and no evener load. It was dropped.

## Waits of seconds at the peak

Twenty-four separate machines, 48 shards, 49,000 requests in flight: p50 about 40 ms, and the longest wait 3 to 5 s. I had guessed at checkpoints that hold up applying. A build logged every
flush, pass, commit, apply and load that took over 250 ms, in two runs of a minute.

| Over 250 ms | Servers that logged it, of 24 | Longest |
| --- | --- | --- |
| A load's wait for its turn | 14, and 7 | 14 s, and 4.6 s |
| A commit | 4, and 5 | 1.9 s |
| A pass of the loop | 2, and 2 | 0.5 s |
| Applying | 0, and 1 | 0.4 s |
| A flush | None | |

**The seconds are subjects that wait to be loaded after their shard has moved.** Each server logged 2 to 45 suspicions of its peers in a run, some of them as the run ended, and two machines whose host withheld one to two cores were found slow and drained. Each
such move leaves thousands of busy subjects cold on a server that has no CPU to spare, and a closed loop piles its requests up behind them.

A shard could load only 5 subjects at once in the first run, since that limit is a share of all the site's shards, and 16 in the second. It is now 32. That shortened the longest queue, but **waits of 2 to 6 s remain** in runs with such moves. A run on six machines, none of them slow, had a p99 of 140 ms and
a longest wait of 0.9 s.
