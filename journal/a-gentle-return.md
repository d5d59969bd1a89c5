# A gentle return

## Problem

A server that returns replays its log and catches up with an applier for each shard. On a machine of its own that is right. In the scenarios, where six sites fill 28 of 32 cores, it took four cores for half a second, and that was the tail of the drain and the long journal.

A profile of one return at a terminal's load had 2.7 s of CPU in its first 2 s. Appliers had 49%, Raft's loop 17%, and page faults 28% across all of them. So there was no one waste to remove.

## Options

| | Against it |
| --- | --- |
| Always one core | At 50,000 events a second the replay takes over a second on four. [The next failure](ready-for-the-next-failure.md) would find it behind. |
| Threads of low priority | A thread that gets no core holds up Go's collector, and with it the heartbeats. |
| By Go's count of goroutines that wait | It does not see other processes, which are the ones that suffer. |
| By idle cores | A server alone on its cores would hold itself back. |
| **One core while other processes use two thirds of the cores that it may** | |

A group's applier goes at once if it leads, has no leader, has a reader waiting, suspects a voter, or is so far behind that it would refuse entries. All do from 5 s after the start. Only Linux says who uses the cores.

**Its gain was not measured.** That takes the whole of `scenarios/drain.yaml` on a machine that runs nothing else, with and without `Config.Crowded`.

**Test.** `multiraft.TestAReturningServerReplaysOnOneCoreWhileOthersNeedTheRest`. The seeded days have no crowded machine, and the rule only delays a follower's applier, as their slow disks do.

## The leaders were the tail

With traces, bystanders waited longer at a return than at the failure. The cause was not the returning server: **the survivors' Raft loops stood still for 20 to 190 ms at a time,** reading its backlog from their logs.
That was 105 of the loops' 304 ms of CPU in a return's first 300 ms. The limit was in bytes, and 96 MiB a second is 300,000 small events.

| Change | The longest wait in each return, ms |
| --- | --- |
| Before: eight thaws at 25,000 events a second, on nine cores of a busy machine | 164, 131, 74, 76, 61, 196, 74, 129 |
| A pass stops reading after 0.5 ms, and gains only while reading takes an eighth of the time. The same load. | 56, 45, under 20, 32, 50, 80 |
| That, at 50,000 a second on a quiet machine: ten thaws | 52, 26, **176**, 28, 37, **124**, 33, 25, **96**, 48 |
| The same, for eight restarts | 51, 63, 33, 42, 35, 48, 47, 40 |

A thawed server had caught up after 0.6 to 0.8 s, and a restarted one 1.2 to 1.8 s after its start. In two of the three long waits the limit had been lifted. Later traces showed why: a group had applied nothing for 50 ms, and so seemed idle.
It now holds while the leader has committed entries to apply, or the other follower is merely late. The drain and the long journal were not run again for this.

## A cap that was too low

Each read was at first also cut at 128 KiB. Raft asks about once a round, so that held the home stretch under its rate: 1.27 s for what should take 1, and 1.6 s under one schedule (`multiraft.TestAFollowerGainsFasterOnlyOnTheHomeStretch`).
A read now ends when the pass's time is used up, which is what the cap was for. The figures above were taken with the cap, and were not taken again.
