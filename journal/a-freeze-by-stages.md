# A freeze, by stages

**Problem.** With two rounds fewer, one freeze under `tessel bench` cost 99, 120 and 73 ms, against 96, 69 and 86 before [the work on takeovers](one-entry-takeover.md). Had another change taken the gain?

**No. A freeze costs a little less than before, and still far more than the aim of 60 ms.** Three single freezes cannot tell: one build's range from 65 to 176 ms.

All runs are `bench/failover --server-cores 4`, with temporary traces and switches, two sites side by side on 32 cores and one disk. No answer was wrong. Each cell has a run's median and worst fault, in ms.

| Build | Five freezes, 4 s apart | Six, 10 s apart |
| --- | --- | --- |
| Before | 113, 223; 110, 128; 109, 192 | 112, 350 |
| After | 92, 109; 89, 117; 79, 176 | 100, 156; 93, 152; 99, 101 |
| With all threads always | 79, 93; 80, 118; 75, 77 | 104, 197; 91, 308 |
| With crews that grow as before | 97, 129; 84, 108; 75, 100 | |
| With every row written after each batch | 105, 117; 91, 150; 71, 117 | |
| With no standbys on disk | 87, 101; 91, 119; 88, 108 | |
| With ticks off the common beat, and no wait for a claimed standby | 85, 114; 89, 92; 81, 130 | |
| With all of those | 83, 91; 81, 127; 100, 141 | |

The right column is from a slightly later build.

**A wrong guess.** The left column seemed to blame [threads that follow the load](the-quiet-server.md). But that variant had a lighter neighbour, the last row did not share its gain,
and side by side it won once and lost once. So nothing was changed.

## Where the time goes

Typical times, in ms from the freeze:

| | Suspected | Last election | Last fence applied | Last shard's first step | Longest wait |
| --- | --- | --- | --- | --- | --- |
| The victim led 8 shards | 36 to 44 | 40 to 47 | 52 to 58 | 61 to 72 | 65 to 87 |
| It led 11 or more | 34 to 40 | 37 to 45 | 46 to 70 | 61 to 136 | 72 to 176 |

Only a run's first victim leads 8. Leaders are not even again after 10 s, so the median victim leads 14.
A failover makes about 2,500 loads, of which about 35 read the store, and about 15 readers have a whole shard written back. Most of the worst faults met a garbage collection.

## Twenty kills, 5 s apart

One run each, side by side: **151 and 859 ms, and with a cold page cache 742 and 1,661.** Short runs flatter, since the warm run's first slow kill was its twelfth.

Every victim that led 20 shards or more cost over 380 ms, and in the warm run no other cost over 250. In those kills the last fence was applied 180 to 550 ms after the fault.
That is [the slow third kill](one-entry-takeover.md#against-version-4), whose cause was [traced later](ready-for-the-next-failure.md).
