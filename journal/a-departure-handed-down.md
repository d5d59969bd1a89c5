# A departure that one step picked and another awaited ended an echo

- **Found by** a model's test run on real processes, with plain use and one restore.
- **How it showed.** A planner picked the next departure by the clock and told a job, which set the timer. The earlier site caught a departure 7 s away. The restored planner picked the next, past the echo's end, and the crane lifted twice.
- **Cause.** An echo ended by itself once its timers had waited for as long as the earlier site ran on. That assumes that both sites chose the same waits.
- **Fix.** No echo ends by itself. One that has used up its time is *spent*, with `echo_ms` 1, and goes on. Every timer in a backup is an echo too, since the earlier site may have brought it forward.
  So a restored site starts an action only if its causes go back to a new request or to an operator's ruling. `tessel subject end-echo` is the ruling for timers.
  It ends only spent echoes, so an operator who ends all at once is as safe as under the released rule.
- **Cost.** After a restore, no timer starts an action that is not harmless until an operator has ended its echo. A ticking subject puts each round in doubt until then, and its messages to other sites may be parked. There is one more call in the API.
  Handlers run once again, not up to three times. The echoes of a restore that version 3 or earlier made run out until the site is upgraded. Those on such a tractor took [another fix](bugs/an-echo-ran-out-on-an-older-tractor.md).
- **Tests.** Those in `internal/storage/backup/timetable_test.go`, `edge.TestAnEchoOnBoardGoesOnUntilAnOperatorEndsIt` and `shard.TestOnlyARulingFromAfterTheLastRestoreEndsAnEcho`.

## What the first fix missed

A model's test run found these on real processes.

- A timer started a loop of harmless polls, whose echo no ruling could reach. The ruling now also ends the spent echo of a harmless commitment: `backup.TestAnEchoThatHasPassedToAHarmlessActionCanBeEnded`.
  [Other loops](bugs/an-echo-went-round-for-ever.md) took a second fix.
- A tractor of version 3 took the ruling and ignored it. Its timers are now counted as staying: `shard.TestAnOlderTractorIsGivenNoRulingThatEndsAnEcho`.
- Nothing named the new step. `backup restore` now does. So does [the status](bugs/ending-all-echoes-lifted-twice.md).

## Why no rule can end one

Take two subjects that wake each second. One lifts each time, and the other lifts once, at the next departure. The restored site must start the first's lifts again some day. It must never start the second's, however far off that departure is.
Only their code tells them apart, and what it would have done depends on an order of messages and on answers that were lost with the site.

## What failed

Each of these was built, and then broken by a model's test run.

| Rule | Broken by |
| --- | --- |
| Take the timer's wait off the echo | [A timetable](bugs/timetable-ended-an-echo.md) |
| Rehearse the handler as of the earlier time, and take the shorter wait | [A late timer](bugs/late-timer-ended-an-echo.md), and a time that another step had picked. It also [prolonged](bugs/renamed-timers-echoed-on.md) sound [rounds](bugs/dated-receivers-echoed-on.md). |
| Mark what a diverging rehearsal hands on | Bookings that came in the other order, a departure that a harmless action read, and a job with one command for all its phases |
| Trust no timer for three steps after such a mark | A fourth step, and a time that was read from the state |

These were weighed and not built:

- Counting a second for every timer. A subject that polls for its departure uses that up.
- Letting a `cancelled` ruling end the subject's timers too. It vouches for one commitment, and a step may set a timer for other work. A subject that only ticks and tells has no commitment to rule on.
- Parking a timer whose echo is spent. That stops harmless work too, and a parked item cannot be ruled done.
- A second state for the rehearsal, or the earlier site's clock for an echo. Neither knows the order in which messages came there.
