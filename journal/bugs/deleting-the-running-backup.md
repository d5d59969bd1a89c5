# Deleting backups broke the running one

**Found** by a model's test run on real processes. After each listed name was deleted, new points came for 24 s, none could be restored, and the status was well.

**Cause.** Deleting a series' last point deleted its parts, on which the keeper went on building.

**Fix.** That delete is refused until ten minutes after the site's last cut. A keeper that finds a part lost counts it among the status's bad objects until it has a new point.

**Cost.** The wait rests on the clock of the machine that deletes. If that is ten minutes ahead, the keeper notices within 30 s, as before.

**Tests.** `backup.TestDeletingEveryBackupLeavesTheRunningOneWhole`.
