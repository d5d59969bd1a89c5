# A long action's silence scanned a table that is not kept in order

- **Found by** a reading of the code. No test had a report waiting at a silence, and the first that did failed the test rig's rule for scans.
- **How it showed.** Only as work: the store is exact for a scan within one table, in version 5 too, but must first put all that table's recent rows in order.
- **Cause.** The search for a waiting ending scanned the inbox's table of topics.
- **Fix.** Two lookups, or a walk of the subject's inbox if the action was repeated. The verdict is the same, so it needs no format.
- **Cost.** Not measured.
- **Tests.** `shard.TestAnEndingThatWaitsInTheInboxIsNoSilence`.
