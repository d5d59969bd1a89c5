# A store that does not sort its listings lost its newest backups

**Found** by a model's test run on real processes. A restore kept 0 of 344 steps, while the status had said that all was well.

**Cause.** The catalog took the last point listed for the newest, and S3 promises an order only for some buckets.

**Fix.** The catalog sorts, and a store promises no order.

**Cost.** One sort for each listing. It was not measured.

**Tests.** `backup.TestARestoreReadsTheNewestBackupOfAStoreThatDoesNotSort`.
