# A tractor's stop threw away outcomes that waited for their handlers

**Found by** a model's test run on real processes. A tractor with 100 calls, whose outcome handler takes 0.8 s, got `SIGTERM`. It stopped after a minute, and 26 calls that had succeeded ended in doubt. One hung handler did the same.

**Cause.** The stop waited for each outcome's step, handler included, and never hurried a handler as a server's does.

**Fix.** While it stops, an outcome that has waited over a second is recorded without its handler, which the shard has run again as after any failure.
The handler that is running gets a second: as the stop begins, once no call is under way, and near the end of the minute. With no call under way, the subject takes no more requests or items.

The first version skipped the overdue handler of a late outcome too, and nothing runs that after the settlement: a model's test run saw 4 of 20 run.
It is now skipped only in the stop's last five seconds, when the other choice is a doubt. So slow overdue handlers can make a stop take its minute.

**Not built.** Posting the outcomes as reports, as a server does. The run goes on meanwhile, and after a reload it would take those releases for orphans and hand them back, so they could start twice.

**Cost.** Those handlers run after the next start, and need a link. A request whose handler takes over a second at that moment is refused as `handler_hung` or `unavailable`.

**Tests.** `edge.TestATractorsStopDoubtsNoOutcomeThatWaitsForItsHandler`, `edge.TestATractorsStopWaitsOnlyASecondForHungRequests`, `edge.TestATractorsStopRunsOverdueHandlersWhileItHasTime`.

The skip in the last five seconds is a known issue: `edge.TestOverdueHandlersThatATractorsStopHadNoTimeForRunLater` is expected to fail.

A model's test run then found that an overdue handler which takes over a second is dropped at any time in a stop: 4 and 6 of 8, at 1.5 s each. `ExemptsOverdue` takes one that was given up for hung. Giving it its usual time while the stop has time left was not tried.
