# A restored site waited for founders that had been removed

**Found** by a model's test run on real processes. Two of three founders had been replaced. The runbook's restore, with the settings as they were, never saved a step.

**Cause.** A restore founds a site on the setting `servers`, which a running site must never change. Nothing said that it must change now.

**Fix.** `restore` names the founders that must start, and says what to do if they will not. So does the runbook.

**Left.** It does not refuse. A removed name is free in the new site, so it cannot know that none will start.

**Cost.** Not measured.

**Test.** `TestBackupVerbs`, in `test/`.

**A refusal was tried,** in "Keep old commands and removed founders from misleading a backup's user". It broke a sound use, which `backup.TestAnotherSiteFindsARestoredOneWhoseFoundersHadBeenReplaced` has: new machines under the founders' names.
Going on from the one founder that is left would save steps on a single disk. What stays is the manifest's list of removed servers, which `restore` marks among the founders. `node.TestABackupNamesTheServersThatItsSiteRemoved`.
`backup.TestARestoredSiteWaitsForNoFounderThatWasRemoved` showed the wait.

## The fix

The restore cannot know whether a removed founder will start again, but the operator does. It now refuses such founders until they are replaced in `servers`, or named as `--bring-back`. The test demands both ways on.
