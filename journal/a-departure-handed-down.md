# A departure that one step picked and another awaited ended an echo

- **Found by** a model's test run on real processes, with plain use and one restore.
- **How it showed.** A planner picked the next departure by the clock and told a job, which set the timer. The earlier site caught a departure 7 s away. The restored planner picked the next, past the echo's end, and the crane lifted twice.
- **Cause.** [The rehearsal](timetable-ended-an-echo.md) covered one handler. The job's rehearsal read the restored planner's time, and so found the same long wait.
- **Fix.** Every echo that tells, owes or sets anything is rehearsed. If it would have decided otherwise, what it hands on is marked `diverged`, and so is all that follows. Two inputs always count so: a message, since senders may have come in another order, and the answer of a harmless action, which has run again. For three steps after that, any timer counts as a second. Later it does only if its time did not come from the handler's clock, and it is not the next round of the timer that fired.
- **What failed.** The first fix trusted a message that the rehearsal did not change, any answer, and any timer with the command of the one that fired. Another model's test run lifted twice by each: two bookings that came in the other order, a departure that a harmless action read, and a job with one command for all its phases.
- **Cost.** A timer that is set on an echoed message is an echo however far off it is, so its action needs a ruling. The same goes for one that follows from a step which recorded the time. Such a ticking subject has three more rounds in doubt, and rounds that pass the time between two subjects lose only a second of echo each. More of an echo's handlers run twice.
- **Tests.** `backup.TestADepartureThatOneStepPicksAndAnotherAwaitsStartsNothingTwice`, `backup.TestADepartureThatAHarmlessActionReadsDoesNotEndAnEcho`, `backup.TestBookingsThatComeInAnotherOrderStartNothingTwice`, and `backup.TestAnEchoEndsAtATimeThatWasPassedOnUnchanged` for the other side. That one first passed its time in a message, which is no longer trusted.

## Left

Past those three steps, a wait that a subject has kept, or a time that it hands to the same command, looks just like a round. Work that does not follow from the picking step, and reads its time from the state, has no mark at all.
`backup.TestAWaitThatIsPickedAfterSeveralRoundsStartsNothingTwice` shows the first, and is expected to fail. These ways were weighed and not built:

- Counting a second for every marked timer. Most ticking subjects record the time, so an hour's outage would put 3,660 rounds in doubt.
- A second state for the rehearsal, with its own events, messages and payloads. It is exact, but must be saved to outlast a failover, and doubles what an echo stores.
- Giving an echo the earlier site's clock, in place of any rehearsal. It is exact too, and the simplest. But a subject's time would go back between new work and an echo, each deadline would be past when it is set, and missed rounds would all fire at once.
