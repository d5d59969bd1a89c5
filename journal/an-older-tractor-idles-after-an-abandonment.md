# An older tractor takes nothing from its inbox after an abandonment

**Found by** a model's test run on real processes. A tractor of version 3 had synced a step that `server abandon` gave up. It stayed linked and kept its lease, but a queued request waited, and the status said that all was well.

**Cause.** Such a tractor takes a shard that is behind it for a stale replica, for ever. [The fix](a-tractor-outlived-an-abandonment.md) is on board, and the site leaves the run alive. The wait ends when a step on board is rejected.

**Not fixed.** An idle tractor of that release tells the site nothing of its position, so the site cannot tell one that lost steps from one that did not. Two ways were weighed by reading, and neither was built:

- Ending every older tractor's run at an abandonment. That rejects the unsynced steps of those that lost nothing, which is worse than the wait.
- Ending only a linked run with no backlog. That still puts a sound tractor's releases in doubt, and races with its next step. No row says whether a run began before an earlier release's abandonment, so it could also strike at the upgrade.

A takeover and an undock end the wait, as the test shows.

**Test.** `release.TestAnOlderTractorTakesItsInboxAfterItsStepsWereAbandoned` is expected to fail.
