# `--report-by` refused the time that `commitment describe` showed

**Found** by a model's test run on real processes.

**How it showed.** An operator copied the report's due time into a ruling. It was refused as if the work had been reported under way since, and the refusal gave a time that passed. That teaches operators to defeat the guard.

**Cause.** The description had whole seconds, and the guard compares milliseconds.

**Fix.** The description gives that time exactly. The other things that a ruling names are numbers, or a key.

**Cost.** None.

**Test.** `render.TestAReportsDueTimeIsShownAsARulingMustNameIt`, which failed without the fix.
