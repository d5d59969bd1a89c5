# A quicker detector

**Problem.** Suspicion took 31 to 36 ms of a failover's 73. The least patience of 30 ms was the bound on most links.

## How long healthy servers go unheard

First I took out two sources of gaps that were not the peer's silence. A heartbeat waited for its link's writer to be scheduled, and is now written by the goroutine that finds it due.
And a reader that waited for a core passed for a silent peer, so the detector now looks whether bytes wait in the socket. Neither was timed alone.

| Gaps of at least, ms | 15 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- |
| Twenty calm virtual machines, 152 links, 83 s | 1,429 | 612 | 100 | 20 |
| Three servers on one quiet machine, 47 s with nine freezes, the median of six runs | 32 | 12 | 3 | 1 |

## Options

| Option | Three on one machine: the median freeze | Twenty apart |
| --- | --- | --- |
| A least patience of 30 ms | 73 ms, of 21 faults | 3 needless failovers in 48 minutes, in version 3 |
| 15 ms | 60 ms, of 17 faults | **30 needless elections in the first 83 s** |
| A tick of 2 ms too | Not built. Waking is most of what a calm server's CPU goes on. | |
| **15 ms while no link has had a gap that long for ten minutes, and otherwise 30** | As one of the first two | The first such gap comes within a second, so as the first. That is by the traces, and was not run. |

I had thought that each link's own memory would guard the second option. It forgets in tens of seconds, and a link there sees a gap of 20 ms only that often.
The stalls are of whole machines, so one link's say what to expect of all. A new link is patient for its first 20 s, and from the tenth its gaps count, so a rough site learns before it has raised an alarm.

Gaps in the second after a suspicion or a return do not count, or one failure would slow the next for ten minutes. A false alarm always counts.

The counts above leave out the faults that met [a longer patience for full cores](leaders-at-the-peak.md), which those builds had. [An hour on stalling machines](a-terminal-apart.md#needless-failovers) had 175 needless failovers, and no suspicion under 25 ms.

## With everything else

Over 30 freezes on a quiet machine the median was 58 ms, and nine in ten took under 82, where version 6 took 84 and 136. Seven took 43 ms or less. One took 251, and was not traced.
