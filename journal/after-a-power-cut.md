# After a power cut

**Problem.** When all servers had lost power, a busy client was calm 3.4 to 4.2 s after their start on three servers, and [4.4 s on twenty](twenty-servers.md). The aim is 3 s every time.

**The guess was timers, and it was mostly wrong.** The causes were work in the wrong place, and a backlog sent to servers that could do nothing with it.

| Cause | Change |
| --- | --- |
| Raft's loop read every group's replay, beside 24 busy appliers. On starved cores one pass took up to 0.9 s, and no shard could elect a leader meanwhile. The replay also began only after the restart rule's 0.3 s. | Each applier reads its own, at once, on all cores but one. |
| The client sent its whole backlog to the first server that answered. That held each request for 0.7 s and refused it, or forwarded it just before the client sent it again. | A backlog waits in the client while its shard has no leader. |
| The client reached a server up to 0.7 s after that listened. | It dials every 200 ms while calls wait. |
| A server that came after the control group's election waited up to 250 ms for its map. | The planner follows the roster. |

The changes were measured together, and not one by one. In the traces the long passes went with the first, and the refusals with the second.

All runs are `bench/failover --together --fault kill` with traces, one run each. No answer was wrong. Each cell is the median and the worst time from the start until the load was calm.

| | Before | After |
| --- | --- | --- |
| Three servers and the load on four busy cores, 8,000 requests a second; the worse of two cuts | 3.2 s; 4.0 s in a second run | 2.0 s |
| The same: the median shard is elected | 1.5 to 2.0 s | 0.8 to 1.1 s |
| Twenty on 32 cores and one disk, 50,000 a second, three cuts 8 s apart | Not calm before the next cut: 18 s, 26 s | **3.7 s, 3.8 s** |
| Three of four cores, 50,000 a second, four cuts 7 s apart, one server profiled | Not run; 3.4 s, 4.2 s on another day without traces | **4.6 s**, and once not calm before the next cut |

The machine's host withheld 441 s of CPU from the first run of twenty and 116 s from the second, so that row overstates the gain. **The aim is not met, and three servers at full load show no gain.**

## What failed

- **Parking without a bound.** In three seeded days a request spent its whole life in the client, where it is promised a server's answer. A backlog now waits 3 s at most.
- **"Send a parked backlog a window at a time"** lets a backlog reuse lanes, whose lookups were about 6% of a start's CPU. One pair of runs on busy cores gave 2.6 s with it and 2.4 s without, so it was removed. It has not had a quiet machine.

## What is left

On fake time twenty servers serve a light load within about 0.2 s of the last one's start. On real cores the rest is work. Three servers have their logs open at 0.75 s and their leaders at 1.25 s, and their cores are full from 0.4 s on.
They then save 140,000 requests a second, of which 50,000 are new. In the first 2.8 s the replay and loads each take about 15% of the CPU, and applying 12%. Restoring standbys, following, new lanes and checkpoints take 5 to 7% each.

Three freezes took 55, 80 and 99 ms. Each was suspected by 35 ms and its requests were sent again by 49, so the spread is in serving them. With 100,000 open commitments and a profiler, four took 92 to 158 ms.
The search for pending work then began before the waiting callers were served, and took as much CPU as their turns. A longer head start for them is the next thing to measure.
