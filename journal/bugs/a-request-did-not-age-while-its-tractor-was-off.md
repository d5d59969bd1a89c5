# A queued request did not age while its tractor was off

**Found** by a model's test run on real processes. A tractor had fetched a request with 15 s to live, behind a slow one, when it was killed. It started 90 s later, with a link, and ran it.

**Cause.** The replay paired the shard's clock at the fetch with the new uptime.

**Fix.** The entry that begins an epoch drops the tractor's copy of the inbox from its first request that can expire, and the tractor fetches that part again.
The rule goes by the version in that entry, so a replay drops the same items, and an older spool replays as it did.

Holding the copy until the shard's clock had been read was not chosen. An expiry is true only against the clock of its own page, so a wall clock that jumped would expire it early.

**Cost.** A tractor that starts with no link leaves those requests, and what was fetched behind them, until it has one.

**Test.** `edge.TestTheTimeThatATractorIsOffCountsTowardsExpiry`.
