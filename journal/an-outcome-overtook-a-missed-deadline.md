# An outcome overtook a missed deadline

**Found** by a model's test run on real processes. A lift that was due in 2 s took 6, while its subject worked through 1,000 messages. It was never flagged, and its overdue handler never ran.

**Cause.** The shard's notice waits at the back of the inbox. The outcome went first, and the notice then found nothing unsettled.

**Fix.** Every settlement passes one function. If the step's time is past the deadline, that flags the commitment and runs the overdue handler first, in the same step.
A commitment that is opened and cancelled in one step is left alone.

**Cost.** None that shows. A tractor that settles a commitment late while it is offline now flags it by its own clock.

**Test.** `host.TestADeadlineIsFlaggedThoughTheOutcomeOvertakesItsNotice`.
