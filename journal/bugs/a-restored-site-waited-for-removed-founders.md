# A restored site waited for founders that had been removed

**Found** by a model's test run on real processes. Two of three founders had been replaced. The runbook's restore, with the settings as they were, never saved a step.

**Cause.** A restore founds a site on the setting `servers`, which a running site must never change. Nothing said that it must change now.

**Fix.** `restore` names the founders that must start, and says what to do if they will not. So does the runbook.

**Left.** It does not refuse. A removed name is free in the new site, so it cannot know that none will start.

**Test.** `TestBackupVerbs`, in `test/`.
