# A rival's work under way ended a doubt

**Found** by a model's test run on real processes. After a restore, a check found work under a chosen key that another commitment had since taken. The first left doubt, and the rival's `DONE`, with the check's token, fulfilled it.

**Cause.** A check that says done is distrusted in that case. The newer answer, that work goes on, lacked the guard, and its token was that of the saved release.

**Fix.** Both answers ask one function. The token of such a check names no release, so a report with it is shown and settles nothing. The first call's own token still counts, and so does a check of work that was accepted before the backup, which never frees its key.

**Cost.** Such a commitment needs its own call's report, or a ruling.

**Test.** `edge.TestACheckAfterARestoreCreditsNoWorkUnderAKeyThatARivalMayHave`.
