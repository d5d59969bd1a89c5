# An echo was dated by the wrong restore

- **Found by** a model's test run, with two sites and a real tractor of version 3.
- **How it showed.** Another site's echo reached a subject on that tractor, which owed a harmless action. The outcome handler told a job on a server. Two seconds after the restore, with 63 s of the echo left, `subject end-echo` listed the job's as spent and ended it. A crane lifted a box twice.
- **Cause.** The shard [dates the messages and timers](an-echo-with-no-date.md) of a step that has lost its date. An outcome's step takes no inbox item, so it got the date of this site's own restore, or the present without a restore's minute of slack. [The last fix](a-ruling-brings-its-own-date.md) kept the right date in the subject's row, but only rulings read it.
- **Fix.** Such a step gets the latest date that the subject's echo can have had. One function gives that, for the row too.
- **Cost.** If echoes of several restores have reached a subject on an older tractor, what it hands on counts from the latest.
- **Test.** `shard.TestAnUndatedEchoHandsOnTheDateOfTheRestoreThatItCameFrom`. On real processes the box is lifted once, whether or not this site was ever restored.
