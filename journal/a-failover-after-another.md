# A failover soon after another

**Problem.** The median freeze took 58 ms and a kill 72, where the aims are 45 and 60. I was asked why a kill, which closes its sockets, is slower than a freeze.

All figures are of `bench/failover --every 5s` with temporary traces, at 50,000 events a second on three servers of four cores, on one otherwise idle machine of 32. Each is of one run. No answer was wrong.

## A kill is not noticed at once

Linux frees a process's memory before it closes its files, so the port refused only after 90 to 150 ms. The detector finds a kill just as it finds a freeze, and it was slow for both, for one reason: **it remembered the last fault.**

| What made the patience 23 to 47 ms, and not 15 | Now |
| --- | --- |
| A server that catches up stalls for 20 to 90 ms. A link doubled that, and halved it every 10 s. | Gaps within 1 s of a suspicion or 2 s of a return fade in 0.6 s. A false alarm still counts in full, unless that peer has just returned. |
| A restarted server began every link at 60 ms, and with kills 5 s apart both survivors had restarted. | A hello carries the sender's longest recent gap, and a new process starts from that. |
| On a large site, an idle link passed for one that had just returned, for good. So stalls there never counted as rough. | A return is now the end of a silence. |

I first let every new link forget its 60 ms in 3 s. `node.TestASlowServerLeavesItsActionsRunningAndItsSubjectsDoNotWaitForThem` then fenced a server of a new site whose packets turned 40 ms late, so a new site keeps its patience as before.

## The timeline

Medians, in ms from the fault, for the last shard. The first two columns of each sort are from one machine, whose host withheld some of its cores, and the third from another.

| | Freezes: before | With the detector, and work put aside | And heirs | Kills: before | The same | And heirs |
| --- | --- | --- | --- | --- | --- | --- |
| Faults | 8 | 8 | 10 | 6 | 6 | 8 |
| Suspected | 36 | 16 | 20 | 39 | 19 | 19 |
| Elected | 39 | 22 | 23 | 43 | 23 | 23 |
| Leading | 44 | 27 | 27 | 46 | 26 | 26 |
| The client knows | 46 | 28 | 29 | 48 | 27 | 29 |
| Fenced | 51 | 33 | 31 | 48 | 28 | 30 |
| First step | 75 | 51 | 43 | 64 | 42 | 41 |
| **Longest wait** | **80** | **63** | **54** | **82** | **55** | **58** |
| That of the worst fault | 213 | 75 | 77 | 146 | 78 | 63 |

The last build inherits its patience, so its first three faults still met a new site's 27 to 40 ms.

- **Work put aside.** In the 30 ms after a suspicion, at half that load on a busy machine, comparisons, checkpoints, stored standbys and new leaders' duties had 29 of 169 ms of CPU, and Go runs each for 10 ms at a time. They now wait for 80 ms.
  Each shard's new leader also made a view of its own, which wakes some 50 goroutines, so those are announced together. Neither was timed apart from the detector.
- **Heirs.** A server that has just returned leads nothing for 10 s, and still won only half of the next victim's shards. So each victim led 16, and a survivor then led 16 on four cores.
  The worst waits came hundreds of ms later, in that server's collections. Now both survivors lead 12. Voters that disagree on the heir lose 50 ms, which takes a change of leaders in the 100 ms before the fault.

## What did not help

**A second timer for heartbeats.** All calm gaps of over 12 ms came in collections. Go's idle processors then mark, and poll the network but not timers. On a busy machine a timer was over 6 ms late 13 times in collections, by up to 17 ms, and a `timerfd` 6 times, by up to 8.
But on a quiet one, 57 s had one gap of 15 ms with the second timer and none without. It is in the commit "Elect the survivor that leads the fewest, and keep heartbeats on time in a collection".

**Closing a killed server's sockets sooner.** A thread with a table of files of its own would close them before the memory is freed. Go's runtime needs its own files on every thread, so this was not built. It would save 15 ms.

## Needless failovers

| Load | Counted for | Suspicions | Elections |
| --- | --- | --- | --- |
| 50,000 a second, calm | 115 s, in two runs | 1 | 0 |
| The peak of commitments | 25 s, in two runs | 0 | 0 |

That is far too short to show two an hour. **It also says that 15 ms will seldom last:** one such gap makes a process wait 30 ms for the next ten minutes, and there was one in two minutes.
A benchmark with a fault every 5 s has few calm moments, so on such machines a first failure after a long calm takes about 15 ms more than the figures above.
