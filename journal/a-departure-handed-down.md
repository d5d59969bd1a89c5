# A departure that one step picked and another awaited ended an echo

- **Found by** a model's test run on real processes, with plain use and one restore.
- **How it showed.** A planner picked the next departure by the clock and told a job, which set the timer. The earlier site caught a departure 7 s away. The restored planner picked the next, past the echo's end, and the crane lifted twice.
- **Cause.** [The rehearsal](timetable-ended-an-echo.md) covered one handler. The job's rehearsal read the restored planner's time, and so found the same long wait.
- **Fix.** Every echo that tells, owes or sets anything is rehearsed. If it would have decided otherwise, what it hands on is marked `diverged`, and so is all that follows. So is the answer of a harmless action, which the restored site has run again. A timer that is set on a marked message counts as a second, and so does one that is set on any of the first three marked timers or commitments in a row. After those it does only if its time did not come from the handler's clock, and it is not the next round of the timer that fired.
- **What failed.** The first fix took any timer with the command of the one that fired for a next round, and did not mark answers. Another model's test run lifted twice by each: a job with one command for all its phases, and a departure that a harmless action read.
- **Cost.** More of an echo's handlers run twice. A long timer that follows from a step which recorded the time can now be an echo, so its action is in doubt. A ticking subject that records the time has three more rounds in doubt. Rounds that pass the time between two subjects lose only a second of echo each.
- **Tests.** `backup.TestADepartureThatOneStepPicksAndAnotherAwaitsStartsNothingTwice`, `backup.TestADepartureThatAHarmlessActionReadsDoesNotEndAnEcho`, and `backup.TestAnEchoEndsAtATimeThatWasPassedOnUnchanged` for the other side.

## Left

Past those three, a wait that a subject has kept, or a time that it hands to the same command, looks just like a round. Work that does not follow from the picking step, and reads its time from the state, has no mark at all.
`backup.TestAWaitThatIsPickedAfterSeveralRoundsStartsNothingTwice` shows the first, and is expected to fail. These ways were weighed and not built:

- Counting a second for every marked timer. Most ticking subjects record the time, so an hour's outage would put 3,660 rounds in doubt.
- A second state for the rehearsal, with its own events, messages and payloads. It is exact, but must be saved to outlast a failover, and doubles what an echo stores.
- Giving an echo the earlier site's clock, in place of any rehearsal. It is exact too, and the simplest. But a subject's time would go back between new work and an echo, each deadline would be past when it is set, and missed rounds would all fire at once.
