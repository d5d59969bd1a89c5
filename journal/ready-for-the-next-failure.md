# Ready for the next failure

**Problem.** [Twenty kills, 5 s apart](a-freeze-by-stages.md#twenty-kills-5-s-apart), cost a median of 151 ms and up to 859, or 742 and 1,661 with a cold page cache.
Each time, one of the two survivors had been running for only 3 s.

All figures are from `bench/failover` with temporary traces. No answer was wrong.

## The log was still behind

A trace of one return, in ms from the start of the process:

| | 400 | 600 | 1,400 | 2,000 | 2,900 |
| --- | --- | --- | --- | --- | --- |
| Its own log yet to be replayed, MiB | The log is open | 76 | 3 | 0 | 0 |
| What it lacks of the leader's, MiB | | 46 | 32 | 23 | 7 |

From 1.4 s on the server used half of its cores, and only [the steady rate](yielding.md#returning) of 16 MiB a second held it back. So at the next kill the other survivor had the longer logs and won every shard.
Then it could save nothing until its only follower had the rest. The leaders' gathering and the 100 to 450 ms from election to tenure were one fault.
The other guess, that the server was still applying, held only on starved cores.

| Option | Why, or why not |
| --- | --- |
| No limit | It is what troubled callers before, and a server that was away for minutes would do so for long. |
| A multiple of what is being saved | It would send most when the cores are scarcest. |
| The last 96 MiB go in one second (kept) | It covers a restart at this load, and bounds the trouble of any return to a second. |

A trial without the limit spent 7% of a start's CPU on growing the log's buffer, on Raft's own loop. The buffer now doubles, and is kept while batches are large.

## The successor was not as warm as it seemed

Counts from the first 300 ms after each of four kills, at 20,000 events a second to 100,000 subjects, with about 3,000 loads each. Each row was mended by one change.

| Loads that read the store because | Before | After | Change |
| --- | --- | --- | --- |
| The subject had no standby | 78, 151, 161, 43 | 2, 0, 4, 6 | [Stored standbys](standbys-on-disk.md) are restored on all cores, within 4 s. One goroutine had 2 s, yielded to 24 appliers after every 32 states, and lost 7 to 16% of them. |
| Its head was not in memory | 97, 178, 221, 304 | 12, 15, 11, 22 | A shard reads its heads in one pass as it opens. |

That pass took 0.13 s of CPU for 100,000 heads, and took 0.38 s off the replay, which had looked each head up. It stops at the default size of the cache, so a large site starts no later than this one.

Three smaller changes were not measured by themselves. Shards open side by side. The log's segments are read four at a time. And the commands that wait for the standbys may fill 256 MiB at a start,
since a replay of 130 MiB would lose just the newest ones, which the stored standbys lack.

## A freeze

- **The detector fired a tick late.** A late tick counts as 5 ms and an early one as less, so six never made 30 ms. It now rounds. A calm link's suspicion came at 31 to 33 ms in most freezes, where it had come at 34 to 44.
- **A request that backed off waited out its back-off,** up to 40 ms, though its shard had a new leader. That was found by reading.
- **A server that thawed waited 10 s for its first shard,** and 2 s for each next, as if it were cold. So later victims led 12 to 19 shards and not 8. A process that was well for 10 s and away for less now waits 1 s.
  If it fails again within 10 s it waits as before, so one that comes and goes costs one more failover.
