# A restarted server joins its shards together

**Problem.** Kills a few seconds apart sometimes stopped a site for 10 s and more. A trace showed a restarted server opening its shards in turn, while the first ones
replayed their logs. The last had its answers under the [restart rule](forgetful-disks.md) after up to 1.7 s. A shard that lacked one at the next kill waited
for that server, which then restarted too, so the outage passed from kill to kill.

**Change.** The reconciler first erases what it must, and then starts all the rest in one call. The shards' states open beside the log, and the engine adds all groups in one pass of its loop.

Three servers of two cores on a busy machine, 25,000 events a second to 100,000 subjects, and five kills 2.7 s apart, each for 2 s. The builds ran in turn.

| | Median fault of each run | Worst |
| --- | --- | --- |
| Before | 9.2 s, 9.3 s | 14.7 s, 14.6 s |
| With this change alone | 0.66 s, 0.83 s | 0.91 s, 1.03 s |

It uncovered [a bug in readiness](bugs/ready-during-an-election.md).

## What it does not help

I expected a gain when all three servers restart at once. There was none: the load was calm 3.0 and 4.3 s after their start before, and 3.5 and 4.0 s after. A trace of that case, in ms from the start:

| Groups added | Control group has stamped a map | All have joined | Elected | Leaders serve | Last shard's first step |
| --- | --- | --- | --- | --- | --- |
| 310 | 540 | 770 | 1,370 to 1,510 | 1,470 to 1,930 | 3,140 |

I took the gap before the elections for a timer, and found none. The cores are busy replaying the logs, and then with cold loads for the 100,000 requests that have piled up.
Applying was 25% of the first three seconds, following for standbys 12%, and loads and lookups 12%. Only a shorter replay or cheaper loads would shorten it.
