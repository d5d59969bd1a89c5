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

## Results

One run each on a quiet machine of 32 cores, with four for each server, 50,000 events a second and traces. The median fault and the worst, in ms. The first two columns had two sites side by side, which short-changed both, and the last had one.
So the columns do not isolate the changes; the counts above do.

| Faults | Before | With the home stretch, the detector and the back-off | And warm heads and standbys, and the quick return |
| --- | --- | --- | --- |
| Kills 5 s apart: 20, 9, 9 | 151, 859 | 230, 771 | 100, 129 |
| With a cold page cache: 20, 9, 10 | 742, 1,661 | 492, 2,169 | 119, 168 |
| Freezes: 6, 4, 4 | 99, 101 | 84, 92 | 77, 90, on a starved host |
| Four with 100,000 open commitments | | 502, 629 | 165, 335, once [a bug](bugs/a-fenced-host-searched-its-queue-for-each-subject.md) was fixed too |
| Four with 1,200 states of 1 MiB | | 290, 301 | |
| All servers killed four times: until calm | | 4,251, 4,398 | 3,097, 3,577 |

In the last column no victim of a kill led over 16 shards, and the last tenure began within 6 ms of the last election. The best freeze took 58 ms: suspected at 31, elected at 34, fenced at 39, and the last shard's first step at 50.

## Later changes

- **Raft read the whole replay to begin a campaign,** only to look for a change of members, on the loop that all groups share. The log knows where those are, so it now reads nothing. That was 75 ms for each server in a profile.
- **Loads for standbys competed with the replay,** since a server that runs no steps counted as idle. They now wait while the cores are crowded.
- **The replay could pause a kind as costly.** Four cold kills of ten had about 1,700 stale standbys among their loads, and the rest under 500. That the pause caused those is a guess. No kind is now charged in a start's first 5 s.
- **Every shard searched for pending work at once** after a failover. With 100,000 open commitments that was 16% of the CPU in the first 120 ms. A server's searches now take turns, and it is 6%. The last of those subjects may wake later.

With those four, and other work of the same hour, one site on the quiet machine gave:

| Faults | Median and worst, ms | Aim |
| --- | --- | --- |
| 20 kills with a cold page cache | 117, 290 | 120, 300 |
| Six freezes | 61, 256. The others took 54 to 61, and in the worst every shard had saved a step by 45. | 60 |
| Four with 100,000 open commitments | 100, 243 | Twice a plain freeze |
| All servers killed five times: until calm | **3,364, 4,177** | 3,000 every time |

So the first two changes showed no gain when all servers start together. Those kills were 7 s apart, and the earlier ones 8.

## What is left

- After all servers start, about 0.5 s goes on opening, 0.3 s on [listening for other servers](two-forgetful-disks.md), 0.5 s on the replay, and 1.5 s on the requests that have piled up. The listening guards against a second history, so it was left alone.
- One survivor still wins every shard when the last frame reached only it. Two victims of the 20 led all 24, and cost 192 and 290 ms.
- About one kill in eight meets [the following mark](bugs/two-kills-turned-standbys-off.md), and more on starved cores. Three in a row still leave a server cold.
- A subject's next action starts 150 ms after its next step at the median kill, and up to 330. That was not traced. It may wait for the dead host's lease, which slow saves make longer.

## Starved cores

`tessel bench --server-cores 1 --concurrency 4096 --action process` had shown needless fences and a wait of 35 s on a busy machine. **That is no regression.**
Each run's longest wait in seconds, with the machine at three to six times its cores:

| | Version 4 | Version 5, before these changes | With some or all of them |
| --- | --- | --- | --- |
| Nothing more | 0.6, 3.5 | 1.0, 0.5 | |
| A server paused for 400 ms about every 3 s | 2.4, 2.7 | 2.5 | 2.0 |
| Bursts of up to 13 busy loops on a core | **35.9**, 14.3 | 8.5, 2.3, 7.1 | 6.1, 6.6 |
| Twice as many bursts | | | 8.1, 11.3, 4.9, 17.4 |

In the run of 35.9 s, 3,178 commitments were in doubt or could not be read, and the load waits 20 s for each of those. No run of version 5 had an error. With bursts it had 27 to 47 fences, and version 4 had 162 and 173.
A server that gets a tenth of its core falls silent for 350 ms, and cannot be told from one that froze. The waits that are left were not traced, and nothing was changed for them.
