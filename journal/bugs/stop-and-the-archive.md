# A stop waited a minute for the archive

**Found** by a model's test run on real processes.

**Cause.** Reads of segments ran under the store's context, which ends only after the queries that a stop waits for.

**Fix.** A query's reads end with the query.

**Cost.** A read that outlasts its query keeps only the footers and index pages that it had got.

**Tests.** `archiver.TestAStopWaitsForNoReadOfTheArchive`.
