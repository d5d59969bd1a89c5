# A handler that asked whether its timer was late ended its echo

- **Found by** a model's test run on real processes.
- **How it showed.** The earlier site lifted on time. At the restored site the timer was late, so its handler booked the next slot, which fired as new work. The crane lifted twice.
- **Cause.** The rehearsal set the time back, but still said that the timer was late.
- **Fix.** A late timer is rehearsed both as late and as on time, since the earlier site may have been either. The shortest wait counts, and a second if it would have owed or told more on time.
- **Cost.** Such a handler runs three times.
- **Test.** `backup.TestAnEchoThatIsLateStartsNothingTwice`.

The rehearsal has since been removed: [only an operator ends an echo](../a-departure-handed-down.md).
