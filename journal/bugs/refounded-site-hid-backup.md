# A site that was founded anew hid the lost one's backup

**Found** by a model's test run on real processes. Servers restarted on empty disks and backed up an empty site. A restore then took that, and gave a time after all that was lost.

**Cause.** A restore took the newest point of any site of that name.

**Fix.** A point records when its site was restored. With no name given, it is taken only if every other site's points are from before then.

**Cost.** A name is also needed after a drill that wrote backups, and where an earlier release backed up two sites.

**Not built.** Asking for a name whenever there are two sites would burden every second restore.

**Tests.** `backup.TestASiteThatWasFoundedAnewDoesNotHideTheLostOnesBackup`.
