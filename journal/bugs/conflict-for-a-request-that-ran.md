# A server refused for good a request that had run on a tractor

**Found** by a model's test run on real processes. A ran on board. B was queued under the same id before A was uploaded. A's retry through a server got `id_conflict`, and later `SAVED`.

**Cause.** The shard compared digests with a request that was only queued, and could still lose the id. The host's lookup did the same in its own code.

**Fix.** `shard.Conflict` is the one comparison, for the shard, the host and the tractor. It says `unknown` while the other request has no position and a tractor holds the subject or may be about to.
It is not a refusal, since the request may have run.

**Cost.** A caller who reuses an id on a tractor's subject hears so only when the queued request is decided.

**After an undock.** A conflict with a parked request on a server is final, but the refused request could be sent again on board and run. The shard cannot know which subjects will go to a tractor,
so the tractor now gets the digest of each waiting request with its subject, and refuses other content too. That is 20 bytes for each, in the take-up and in each checkpoint until the request leaves.

**Tests.** `edge.TestNoConflictIsFinalUntilItIsKnownWhichRequestHasTheID`, `edge.TestAConflictWithAParkedRequestOutlastsAnUndock`.
