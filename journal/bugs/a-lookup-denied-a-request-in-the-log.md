# A lookup denied a request that its leader had appended

**Found by** a model's test run on real processes.

**How it showed.** Two followers' disks stalled, so reads worked and nothing was saved. A request for a tractor's subject ended `unknown`, and lookups said `not_found` for over a minute. It ran when the disks came back.

**Cause.** A lookup read applied state and asked the host. A queued request that the leader had proposed was in neither.

**Fix.** Before a leader says that it has no answer, it sends an empty mark through its queue and log, and reads again once that is applied. If that does not happen in time, the lookup is `unavailable`.

**Cost.** A lookup that finds nothing waits for two rounds of the log, one before it asks the host and one after. While a shard cannot save, it denies nothing.

**Test.** `node.TestALookupDoesNotDenyARequestThatWaitsForStalledDisks`.

## It also held back `superseded`

**Found by** a model's test run. While two disks of three were full, the lookup of a request whose lane had gone on said `unavailable`.

**Cause.** Any answer without a receipt counted as a denial, and so waited for a mark that the shard could not save. But a lane never goes back, and that answer does not say that the request never ran.

**Fix.** `superseded` is given at once. It costs nothing.

**Test.** `node.TestALookupSaysThatARequestIsSupersededWhileDisksAreFull`. Real processes on small disks showed the fault, and the fix.
