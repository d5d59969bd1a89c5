# A queued request that expired during a load was run

**Found** by a model's test run on real processes. A new release replayed a journal for 22 s, and then ran a request that had been queued for 5 s.

**Cause.** The inbox comes with the image, before the replay. Its time was paired with the uptime after the replay.

**Fix.** A page is [dated as it arrives](expiry-on-a-slow-link.md), and keeps that date through the load and the wait for its turn.

**Cost.** None for a prompt answer.

**Test.** `host.TestTheTimeThatALoadTakesCountsTowardsExpiry`.
