# A chain of timers with changing names stayed an echo far too long

- **Found by** a model's test run on real processes. The fix for [timetables](timetable-ended-an-echo.md) brought it in.
- **How it showed.** A subject made a round every ten seconds, and named each timer for its time. After a restore its echo shrank by a second a round, so 66 rounds were put in doubt, not 7.
- **Cause.** The rehearsal's timers were matched by name, and no match counted as a second.
- **Fix.** Failing the name, the soonest timer counts that has the same command and a name that only the rehearsal used. A second still counts if there is none, or if the rehearsal owed or told more than the step, since it may have done the timer's work at once.
- **Cost.** A chain that changes both its name and its command with the time still shrinks by a second a round.
- **Test.** `backup.TestAnEchoEndsThoughEachTimerHasANewName`.
