# A restored site waited for founders that had been removed

**Found** by a model's test run on real processes. Two of three founders had been replaced. The runbook's restore, with the settings as they were, never saved a step.

**Cause.** A restore founds a site on the setting `servers`, which a running site must never change. Nothing said that it must change now.

**Fix.** `restore` names the founders that must start, and says what to do if they will not. So does the runbook.

At first it did not refuse, since a removed name is free in the new site.

**Test.** `TestBackupVerbs`, in `test/`.

**The refusal.** Words alone still left the site waiting. A backup's manifest now lists the removed servers, and `restore` is refused if two other founders are among them.
A drill is let through, since it often starts every founder's name anew. Backups of earlier versions have no list. `node.TestNoSiteIsRestoredToWaitForFoundersThatItRemoved`.
