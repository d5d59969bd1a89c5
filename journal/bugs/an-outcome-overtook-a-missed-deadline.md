# An outcome overtook a missed deadline

**Found** by a model's test run on real processes. A lift that was due in 2 s took 6, while its subject worked through 1,000 messages. It was never flagged, and its overdue handler never ran.

**Cause.** The shard's notice waits at the back of the inbox. The outcome went first, and the notice then found nothing unsettled.

**Fix.** Every settlement passes one function. If the step's time is past the deadline, that flags the commitment and runs the overdue handler first, in the same step.
A commitment that is opened and cancelled in one step is left alone.

The first version went by the step's time on a tractor too, and so a tractor whose clock was fast flagged commitments that were in time. It now counts on from
the site's time in the last page of its inbox. One that has had no page, or has been off since, may still settle a late commitment unflagged while it is offline.

**Cost.** None that shows.

**Tests.** `host.TestADeadlineIsFlaggedThoughTheOutcomeOvertakesItsNotice`, `edge.TestATractorsWrongClockMakesNoCommitmentOverdue`.
