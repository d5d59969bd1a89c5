# An echo that booked the next departure stopped being an echo

- **Found by** a model's test run on real processes.
- **How it showed.** The earlier site caught a departure three seconds away. The restored site booked the next one, two minutes away, whose timer fired as new work. The crane lifted twice.
- **Cause.** A timer's wait at the restored site was taken off the echo, as if the handler would have chosen the same wait earlier.
- **Fix.** An echo's handler that sets a timer is run once more, as of the earliest time at which the earlier site can have run it. Only the waits are kept of that, and the shorter one counts. If it would have set no such timer, a second counts.
- **Cost.** Such a handler runs twice. A tractor of version 3 or earlier goes by the old rule.
- **Test.** `backup.TestAnEchoThatGoesByATimetableStartsNothingTwice`.

Sparing the first timer of each name fails on a timetable with two close departures. Never shortening an echo would put a ticking subject's actions in doubt for ever.

The rehearsal has since been removed: [only an operator ends an echo](../a-departure-handed-down.md).
