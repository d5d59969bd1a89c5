# A ruling from before a restore cancelled work that was done

**Found by** a model's test run on real processes.

**How it showed.** After a backup, a dry run truly found that the crane was off. The action was released again and succeeded, and the saved file was rightly refused. The site was then restored, and the same file cancelled the commitment for good.

**Cause.** A ruling [named a release](ruling-on-a-later-doubt.md), but a restore makes a new doubt with no new release, and takes the positions back.

**Fix.** To cancel a commitment that has `echo_ms`, a ruling must name that value, which each restore changes. The console and a saved dry run do. A ruling that the work was done needs none, since that stays true.

**Harmless actions** were first exempt, since running one again does no harm. A model's reading found that a cancel also ends the echo, so the handler's next action ran as new work, though the earlier site may have run it. They must now name it too.

**Not taken.** Refusing a position past the journal's head would miss a file that was saved before the next release. Exempting reopened commitments would let a file for one restore cancel after the next.

**Cost.** A script that cancels after a restore must give `--echo-ms` or its column. The refusal has the value.

**Tests.** `backup.TestAnOldRulingOnAHarmlessActionEndsNoEcho`, `backup.TestARulingFromBeforeARestoreDoesNotCancelWhatTheEarlierSiteDid`, `cli.TestASavedPlanNamesTheRestoreThatItSaw`.
