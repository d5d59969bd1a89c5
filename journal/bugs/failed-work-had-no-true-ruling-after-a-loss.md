# After a loss, no ruling was true for work that had failed

**Found** by a model's test run on real processes. A lift was open in the backup. The crane then refused it, and its handler paid a refund.
On the restored site, `cancelled` paid the refund again, and `fulfilled` told the job that its box was lifted.

**Cause.** Every cancelling ruling ended the echo, so that the subject could try again. That joined two claims: the work was not done, and nothing followed from it.

**Fix.** A ruling with `keeps_echo` makes only the first. The outcome handler's step is an echo, so the refund is in doubt.
Making that the default was weighed. Each plain cancel would then put its retry in doubt too, with no end.

**Cost.** It waits for the upgrade's finish, and for an older tractor's upgrade. `resolve-many` and the console do not offer it.

**Test.** `backup.TestWorkThatFailedInLostStepsIsCancelledAndNotCompensatedAgain`.
