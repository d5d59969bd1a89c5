# A tractor that had missed a finish used up a queued request

**Found** by a model's test run on real processes. A tractor was in a lane during the finish. A request with a destination was queued at the site, and sent again on board. After the sync it was refused for good, as waiting for the finish.

**Cause.** The tractor journaled its refusal, as if its last word of the site's format were the site's own. The shard knows a failure on board by five codes, and this had another.

**Fix.** A tractor journals no such refusal. It answers `unavailable`, with what it has heard. Adding a sixth code was the other way. That changes a verdict, so it would have waited for the next finish, and each later feature would have had the same window.

The first try did nothing: it asked `OnTractor`, which is false in format 4.

**Cost.** On a site that really is unfinished, a client on board retries until its deadline, where it was refused at once.

**Test.** `edge.TestARetryOnATractorThatMissedTheFinishUsesUpNoQueuedRequest`.
