# One failed call to the archive cost the continuous backup a whole cut

**Found** by CI. `backup.TestAContinuousBackupLosesOnlySecondsThroughFaults` failed, and then 3 of 82 reruns. The backup's age reached 18.7 s.

**Cause.** Parts were sent again until the archive took them. But the audit, the note of the latest cut and the point were each tried once for each cut.
With 5% of calls failing and 5% of writes spoilt, about a third of cuts got no point, and each cost 3 s.

**Fix.** Each of the three is repeated every 100 ms, for half a second. `insist` was no use here: it lasts 20 s, and the logs are not read meanwhile.

**Cost.** While the archive fails, each can hold up the reading of logs for that half second and one more call.

**Tests.** `backup.TestACutThatTheArchiveRefusedIsPublishedWithoutWaitingForTheNext`. The test that found it is unchanged.
