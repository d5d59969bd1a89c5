# A lookup denied a request that its leader had appended

**Found by** a model's test run on real processes.

**How it showed.** Two followers' disks stalled, so reads worked and nothing was saved. A request for a tractor's subject ended `unknown`, and lookups said `not_found` for over a minute. It ran when the disks came back.

**Cause.** A lookup read applied state and asked the host. A queued request that the leader had proposed was in neither.

**Fix.** Before a leader says that it has no answer, it sends an empty mark through its queue and log, and reads again once that is applied. If that does not happen in time, the lookup is `unavailable`.

**Cost.** A lookup that finds nothing waits for two rounds of the log, one before it asks the host and one after. While a shard cannot save, it denies nothing.

**Test.** `node.TestALookupDoesNotDenyARequestThatWaitsForStalledDisks`.
