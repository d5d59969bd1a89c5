# A departure that one step picked and another awaited ended an echo

- **Found by** a model's test run on real processes, with plain use and one restore.
- **How it showed.** A planner picked the next departure by the clock and told a job, which set the timer. The earlier site caught a departure 7 s away. The restored planner picked the next, past the echo's end, and the crane lifted twice.
- **Cause.** [The rehearsal](timetable-ended-an-echo.md) covered one handler. The job's rehearsal read the restored planner's time, and so found the same long wait.
- **Fix.** Every echo that tells, owes or sets anything is rehearsed. If it would have decided otherwise, what it hands on is marked `diverged`, and so is all that follows. A timer that is set on a marked message counts as a second. After the subject's own timer or outcome, so does one whose time did not come from the handler's clock, unless it is the next round of the timer that fired.
- **Cost.** More of an echo's handlers run twice. A long timer that follows from a step which recorded the time can now be an echo, so its action is in doubt. Rounds that pass the time between two subjects lose only a second of echo each.
- **Tests.** `backup.TestADepartureThatOneStepPicksAndAnotherAwaitsStartsNothingTwice`, and `backup.TestAnEchoEndsAtATimeThatWasPassedOnUnchanged` for the other side.

## Left

A subject may keep a *wait* that it picked, and add it to the clock in a later step of its own. That looks just like a round of fixed length. Work that does not follow from the picking step, and reads its time from the state, has no mark at all.
`backup.TestAWaitThatASubjectPicksAndKeepsForALaterStepStartsNothingTwice` shows the first, and is expected to fail. These ways were weighed and not built:

- Counting a second for every marked timer. Most ticking subjects record the time, so an hour's outage would put 3,660 rounds in doubt.
- A second state for the rehearsal, with its own events, messages and payloads. It is exact, but must be saved to outlast a failover, and doubles what an echo stores.
- Giving an echo the earlier site's clock, in place of any rehearsal. It is exact too, and the simplest. But a subject's time would go back between new work and an echo, each deadline would be past when it is set, and missed rounds would all fire at once.
