# Rounds that told a subject named for the time stayed an echo far too long

- **Found by** a model's test run on real processes.
- **How it showed.** After a restore, 73 rounds of ten seconds were put in doubt, not 8.
- **Cause.** As with [renamed timers](renamed-timers-echoed-on.md). The rehearsal told another subject than the step did, which counted as doing more, so each round counted as a second.
- **Fix.** Messages are compared by their command and their receiver's kind. A rehearsal is also given the step's own commitment ids.
- **Cost.** A handler that would have told another subject of that kind the same command, in place of this one, is not taken to have done its timer's work at once.

The rehearsal has since been removed: [only an operator ends an echo](../a-departure-handed-down.md).
