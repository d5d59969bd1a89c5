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
