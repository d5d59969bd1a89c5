# A chain of timers with changing names stayed an echo far too long

- **Found by** a model's test run on real processes. The fix for [timetables](timetable-ended-an-echo.md) brought it in.
- **How it showed.** A subject made a round every ten seconds, and named each timer for its time. After a restore its echo shrank by a second a round, so 66 rounds were put in doubt, not 7.
- **Cause.** The rehearsal's timers were matched by name, and no match counted as a second.
- **Fix.** The soonest of the rehearsal's timers counts, whatever its name, unless the step set that very timer as well, with the same name, command and data. A second counts if there is none, or if the rehearsal owed or told something more than the step, since it may have done the timer's work at once.
- **What failed.** The first fix tried the name first. A handler that did the work at once, or under another name, and used the same name for a later timer, ended its echo, and the crane lifted twice. A model's reading found that.
- **Cost.** If a handler sets a short timer whose name or data is made from the time, its long timers shrink the echo only by the short wait, so more rounds are in doubt.
- **Test.** `backup.TestAnEchoGoesOnIfItsTimerHadAnotherUseAtTheEarlierSite`.

The rehearsal has since been removed: [only an operator ends an echo](../a-departure-handed-down.md).
