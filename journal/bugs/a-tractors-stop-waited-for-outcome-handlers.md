# A tractor's stop threw away outcomes that waited for their handlers

**Found by** a model's test run on real processes. A tractor with 100 calls, whose outcome handler takes 0.8 s, got `SIGTERM`. It stopped after a minute, and 26 calls that had succeeded ended in doubt. One hung handler did the same.

**Cause.** The stop waited for each outcome's step, handler included, and never hurried a handler as a server's does.

**Fix.** While it stops, an outcome that has waited over a second is recorded without its handler, which the shard has run again as after any failure.
The handler that is running gets a second: as the stop begins, once no call is under way, and near the end of the minute. With no call under way, the subject takes no more requests or items.

The first version lost the overdue handler of a late outcome. That is now [put off](a-stop-dropped-overdue-handlers.md) too.

**Not built.** Posting the outcomes as reports, as a server does. The run goes on meanwhile, and after a reload it would take those releases for orphans and hand them back, so they could start twice.

**Cost.** Those handlers run after the next start, and [needed a link](a-put-off-handler-waited-for-the-link.md). A request whose handler takes over a second at that moment is [refused as `unavailable`](a-stop-refused-a-sound-request-for-good.md).

**Tests.** `edge.TestATractorsStopDoubtsNoOutcomeThatWaitsForItsHandler`, `edge.TestATractorsStopWaitsOnlyASecondForHungRequests`.
