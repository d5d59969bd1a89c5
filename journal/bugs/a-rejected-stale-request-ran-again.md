# The retry of a rejected stale step repeated an action

- **Found by** a model's reading of the code, and listed as a known issue. In a test of a whole site in memory, the crane lifted twice under one key.
- **How it showed.** A server ran an offline tractor's request, in steps that an abandonment lost. The tractor's own step was rejected, and its caller sent the request again with no date.
- **Cause.** A rejected request counted as one that never ran, though its step shows that it is older than the loss.
- **Fix.** That step dates it, so it is refused as `superseded`. The tractor goes by the step's epoch. From format 6 the shard keeps a mark for each such id. That also covers keys that the runtime makes.
- **Not taken.** The shard could claim the step's chosen keys. But usually nothing ran, and no commitment would be there to free them. Each later order under such a key would be cancelled for good.
- **Cost.** The caller must find out whether it ran, and use a new id. One small row for each such step, kept as long as the step is.
- **Left.** A retry under a new id runs, and so does an undated one that reaches a server before the tractor has synced, or before the finish. `shard.TestAKeyThatARejectedStaleStepChoseStaysUsed` was expected to fail, until [claims waited for the keys that were used](../one-record-of-a-loss.md).
- **Tests.** `edge.TestTheUndatedRetryOfARejectedStaleStepIsRefused`, `edge.TestARequestThatIsFirstSentAfterAnAbandonmentRunsAfterItsRejection`.
