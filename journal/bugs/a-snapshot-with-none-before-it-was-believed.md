# A snapshot with none before it was believed

**How it showed.** A seeded test deployed three builds in random order, of which two charged a fee of 12 and one of 10. After a rollback, a subject of over 20,000 entries owed 252,005 where its journal gave 210,505. Every entry showed the change.

**Cause.** A long journal's snapshot is [compared](../snapshots-and-builds.md) with a replay from the one before. Just after a change, that one is of the last generation and cannot lead to it.
With nothing to compare, the audit vouched for the snapshot. So it did if there was no earlier one, or that lay over 40,000 entries back.

| Option | Verdict |
| --- | --- |
| Pass the snapshot over | The subject would stop for a whole replay, though most deploys change nothing. The new snapshot would lie next to the last, and leave the next build no events to compare. |
| **Compare it with a replay from the beginning, or from the earlier one however far back** | Chosen. The load waits no longer than for any comparison, and a difference counts for the whole kind. |

**Cost.** Such a subject is replayed by a reader at each deploy, until it has taken one more snapshot. An earlier snapshot of another `Version` is still no reason for that, since an upgrade is the application's word.

**Test.** `host.TestEveryOrderOfDeploysGivesTheStateOfTheJournal`.
