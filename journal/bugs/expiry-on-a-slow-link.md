# A tractor ran a queued request long after it had expired

**Found** by a model's test run on real processes. A request with 5 s to live ran after 60 s behind a large one on a slow link, and after 45 s on a frozen tractor.

**Cause.** The tractor paired the shard's clock at the read with its own uptime when the answer was applied, so the time between never counted.

**Fix.** `host.WhenRead` dates a page for tractors, servers and workers. Counting from the question would expire requests early whenever the question was what waited, as behind an upload or
a failover. So after an answer that took over a second, the shard's clock is read again by a small query. The difference is the page's age.

**Cost.** One more query after a slow page that has requests.

**Left.** A tractor has no clock that it trusts while it is off. A request that it had fetched and not yet decided when its power failed did not age meanwhile. That was [fixed later](a-request-did-not-age-while-its-tractor-was-off.md).

**Test.** `edge.TestTheTimeThatAnInboxTakesToArriveCountsTowardsExpiry`.
