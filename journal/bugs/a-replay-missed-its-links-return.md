# A tractor's replay missed its link's return

**Found by** a model's test run on real processes.

**How it showed.** An updated tractor needed the site's journal, and its load failed for want of a link. The link came just after, and the replay waited for the next request. In a test it waited 61 s.

**Cause.** A failed load stops its subject for a second, and drops any wake in that time. A new link gives one wake, and the next comes with the lease's renewal.

**Fix.** A stop for want of a link ends when there is one.

**Cost.** None.

**Test.** `edge.TestAReplayGoesOnIfTheLinkReturnsJustAfterItFailed` failed without the fix.
