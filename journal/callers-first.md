# Callers first

## Problem

With a million open commitments on one quiet 8-core machine, bystanders' p99 was 3.1 ms calm, 9.1 ms beside the backlog, 2,761 ms through a failover
and 171 ms while catching up. 100,000 timers that fell due together made them wait for over a second. Profiles showed four causes.

| Cause | Change |
| --- | --- |
| The leader's sweep woke 500 subjects a second in each shard for ever, and each wake read an inbox that was empty. | The sweep wakes only a subject that is vacant or has an inbox. Others get a reminder, which reads nothing if they are in memory. |
| A new leader, and a fence, woke every owing subject at once. The fence did so on the applier, with a disk read for each. | The fence only says that a run ended. The leader finds the subjects, and wakes them in slices. |
| Every batch fired 512 timers, however far behind the hosts were. | A batch says how many it may fire, and the leader fires them in slices too. |
| Catching up: a quarter of a server's CPU went to reading the machine's network adapters from `/sys`, once for each HTTP call. And a breaker's least window grew by one each second, so it soon yielded to nobody. | The adapters are read once. The least rate grows only while the queue is not shrinking. |

## The pace

Saves take longer when cores or disks are short, whatever the reason, so their time is the signal, as in LEDBAT. A backlog slows while recent saves
take a quarter longer than those without it. The leader also waits until three quarters of a slice have taken a step, since a worker's queue shows in no save.

- A limit on work under way was the first plan. By arithmetic, a window of 9 for each shard is already 22,000 timers a second at 5 ms a round, and would starve
  with flushes of 30 ms. A rate does not depend on the round trip.
- Pacing on the host would not have helped the applier, which fires timers on all three replicas. Pacing all wakes would have delayed messages, which callers' own steps pace already.
- A rate that only yields can starve. The least is 100 a second for each shard, and as much again for each second that the work has waited. So with no room at all, 100,000 take about 12 s.

## Disk reads

To place a subject that was not cached, a link's reader, a stream's reader or the applier read the disk. They now hand that to one of 32 queues, chosen by the subject.
A request waits behind its own subject's wake there. Otherwise it could pass a message that was saved before it was sent.

An answer of over 64 KiB now crosses a link in pieces, and other frames go between them. A test shows a later frame waiting for one piece, not 8 MiB; it was not timed on a real link.
The Raft loop still reads the log for a follower that lags. Holding those entries back until they are read could add a tick to a failover that needs this follower, so that was not tried.

## Measurements

Three servers and the load shared 8 cores of a machine that was very busy with other work: its load average was 50 to 140 on 32 cores. A calm p99 ranged from 5 to 21 ms,
so only large differences mean anything. Every run that gave figures is here. The first change is the sweep, the slices, the disk reads and the adapters together; they were not timed apart.

Bystanders' p99 in `BenchmarkBacklog`, in ms:

| Commitments | Build | Calm | Backlog | Failover | Longest wait of one that owes | Return | Catching up | Caught up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000,000 | Before | 5.2 | 24 | 2,328 | 2,990 | 37 | 330 | 258 s |
| | All but the last change | 10 | 8.6 | 27 | 56 | 249 | 144 | 148 s |
| | The usual save is learned again | 13 | 9.5 | 38 | 99 | 39 | 44 | 117 s |
| 200,000 | Before, with the return and 45 s of catching up timed as one | 12 | 10 | 484 | 845 | | 161 | 57 s |
| | The first change | 7.9 | 16 | 18 | 63 | 37 | 89 | 24 s |
| | And the breaker's least rate | 16 | 6.7 | 15 | 47 | 42 | 135 | 32 s |
| 100,000 | All but the last change | 12 | 18 | 42 | 87 | 40 | 98 | 25 s |
| 2 | All but the last change | 12 | 13 | 18 | 56 | 17 | 5.3 | 13 s |

The breaker's least rate showed no gain by itself, and a profile showed why: a server still took 2.5 cores. Its idea of a usual save came from probes made while the backlog
was being opened at full speed. A backlog's own first saves now lower that. Catching up is still over twice the calm p99. It overlaps the hand-overs to the server that
returned, which go at a fixed rate.

`BenchmarkTimersDueTogether`, with 100,000:

| Build | Calm | While they fire | All fired |
| --- | --- | --- | --- |
| Before | 6.4 | 1,358 | 2.5 s |
| Slices, three runs | 10, 21, 15 | 32, 40, 51 | 14, 12, 12 s |
| The usual save is learned again, one run | 9.5 | 12 | 10 s |

The busy machine kept these near the least rate. One more run failed its check, with a timer not yet fired. The benchmark then took the end from a count of steps,
which moves also raise. It now asks a sample of the subjects, and has not failed since.

## The least rate was too high

On separate machines at 50,000 events a second, 100,000 timers took 12 s in all five sites, which is the least rate's time. So that rate, not the gauge, set the pace,
and in four sites the p99 of most seconds was two to four times the calm one. It was also for each shard, so a site of 48 would have had four times as much.

It is now the site's, and grows a quarter as fast. The timers then took 18 to 23 s, and in four of five sites the p99 was about 1.5 times the calm one or less.
The first of those runs also took a dump of goroutines every 2 s, so part of the gain may be that. A profile showed no one large cost in a timer: loads were 11% and applying 20%.

## Journals that grew too much

Some runs of a 5-minute outage wrote 1.17 to 1.25 times the bytes of a calm run, and up to 1.79 times the entries, with no failover. The guesses were hand-backs, or needless fences.
Counting entries by sort, in an outage of 60 s with 192,000 commitments, showed neither:

| Leaders are balanced by | Hand-overs | Empty beginnings | Releases by themselves | Hand-backs and doubts | Bytes over a calm run's |
| --- | --- | --- | --- | --- | --- |
| All that their logs hold | 36,878 | 20,433 | 59,226 | 40 | 1.06 |
| The commands that subjects handle | 0 | 0 | 48,698 | 40 | 1.00 |

Hosts catch up at different speeds, so one's shards looked busier. In a shorter run a leader moved a few seconds after the breakers closed. Its subjects followed it, and their
hand-overs counted as load too. The second row also keeps a slot for the subject's next commitment, which another subject could take before.

On one or two cores `TestAnOutageCostsAFewProbesAndLosesNothing` still wrote up to 3,484 entries, against its limit of 3,300. Keeping the slot did not mend that, and nor did longer streaks.
The journals showed why: each call that ended freed two slots, and a waiting subject took them in an entry of its own. More cores had hidden this by bunching the ends.
A backlog's subject is now called only once an eighth of the window is free. The runs above are from before this change.
