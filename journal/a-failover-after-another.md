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

## Resent requests came in instalments

An heir that led nothing has an idle link and a small [crowd](a-starved-site.md). So its client sent 67 KB and waited to hear that they had arrived, which it heard only with the first receipts, and the server took 256 requests at a time.
In one trace the second half came 8 ms after the first. For 250 ms after it gains a shard, a server now takes 1,024 for each core, and says at once what has arrived.

| Seven freezes each, on a third machine whose host withheld cores | From the suspicion to the last answer: the median, and the last three faults, ms |
| --- | --- |
| Heirs | 49; 46, 41, 34 |
| And one instalment | 34; 49, 34, 27 |
| And clients resend to a candidate | 48; 57, 26, 63 |

The first run met the most withheld cores, so **the second's gain is not shown.**

## What did not help

**Resending to a candidate.** The client knew its new leader 2 ms after the suspicion, and not 9. But the fence's round already hides a resend, and the first steps came no sooner.
It is the commit "Have clients resend to a candidate while it is being elected", which was reverted.

**A second timer for heartbeats.** All calm gaps of over 12 ms came in collections. Go's idle processors then mark, and poll the network but not timers. On a busy machine a timer was over 6 ms late 13 times in collections, by up to 17 ms, and a `timerfd` 6 times, by up to 8.
But on a quiet one, 57 s had one gap of 15 ms with the second timer and none without. It is in the commit "Elect the survivor that leads the fewest, and keep heartbeats on time in a collection".

**Closing a killed server's sockets sooner.** A thread with a table of files of its own would close them before the memory is freed. Go's runtime needs its own files on every thread, so this was not built. It would save 15 ms.

## Beside version 6

Two sites side by side on that third machine, one run each, with the build that resends to a candidate. Each figure is a fault's longest wait, in ms.

| | Version 6 | Now |
| --- | --- | --- |
| Freezes, with 100,000 open commitments | 141, 149, 168, 494 | 103, 169, 203, 151 |
| Kills, with a cold page cache | 84, 127, 90, 120, 165 | 65, 68, 165, 69, 136 |
| A freeze with TLS, twice | 84, 86 | 68, 62 |
| Freezes, with 1,200 states of 1 MiB | 466, 481, 425, 81 | **3,475, 1,254, 6,722, 3,652** |

The last was not the takeover, which took 40 to 73 ms in a run of half the size. Each large state [made its twin](bugs/a-handler-that-changed-its-state-corrupted-snapshots.md) after 16 steps, by encoding and decoding itself, so all did within seconds of their loads.
That was 36% of the CPU, and the prints that it saves were 3%. A twin now comes after 64 to 192 steps, at random. That smaller run, on a busy machine, then gave 62, 42 and 38 ms, where it had given 206, 73 and 210.
The full size overloads the nine cores that were free there. Its median and worst faults were 1,064 and 2,187 ms in one run and 361 and 521 in another, beside 615 and 2,405 for version 6.
A deep copy would be far cheaper, but would part references that the state shares.

## Needless failovers

| Load | Counted for | Suspicions | Elections |
| --- | --- | --- | --- |
| 50,000 a second, calm | 115 s, in two runs | 1 | 0 |
| The peak of commitments | 25 s, in two runs | 0 | 0 |

That is far too short to show two an hour. **It also says that 15 ms will seldom last:** one such gap makes a process wait 30 ms for the next ten minutes, and there was one in two minutes.
A benchmark with a fault every 5 s has few calm moments, so on such machines a first failure after a long calm takes about 15 ms more than the figures above.

## What to do next

After the suspicion come about 28 ms, where five flushes and six round trips need 5: 4 for the election, 4 for the empty entry, 3 for the fence, and 12 to 20 in which four cores load and step some 800 subjects, at about 55 µs each beside their other work. That profile is flat.

1. Run 30 faults on a quiet machine, and the large states beside version 6 again. Count needless failovers for an hour.
2. Try heirs beside an even split of the victim's shards. An heir does the whole takeover on its own cores.
3. Put the fence in the leader's first entry, and let steps follow it unapplied. That saves two rounds, which matter most on separate machines.
4. On [twenty stalling machines](a-terminal-apart.md) 17 servers still called themselves slow, with round trips of 23 to 115 ms against 2 to 15. Each drain moves cold subjects. Whether it paid was not measured.
