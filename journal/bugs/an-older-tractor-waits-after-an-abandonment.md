# An older tractor takes nothing from its inbox after an abandonment

This is not fixed.

- **Found by** a model's test run on real processes.
- **How it shows.** A tractor of version 3 had synced a step that was then abandoned. It stayed linked and kept its lease, but took no queued request or message until a request on board was rejected. The status said that all was well.
- **Cause.** It takes a shard that is behind its saved steps for a stale replica. [The fix](a-tractor-outlived-an-abandonment.md) is on board, and the tractor does not tell the site how far it had synced.
- **Weighed by reading, and not built.** The site cannot tell such a tractor from one that lost nothing, so either of these would reach both.
  - Ending the runs of older tractors in a forced shard, as a restore does. That rejects the unsynced steps of those that lost nothing, and so trades a wait for a loss.
  - Naming a later position than the shard has. The tractor also uses that to tell which queued requests have run on board, so one could run twice.
  - Ending only a linked run with no backlog. That still puts a sound tractor's releases in doubt, and races with its next step.
- **Tests.** `shard.TestAnOlderTractorWhoseStepsWereAbandonedIsGivenItsInbox` is expected to fail. So is `release.TestAnOlderTractorTakesItsInboxAfterItsStepsWereAbandoned`, with that release's own program. It also shows that a takeover and an undock end the wait.

Servers now refuse such tractors; see [tractors before version 4](../tractors-before-version-4.md).
