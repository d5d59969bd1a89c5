# A simulated lift was owed for two days on

Seeded day 31 ended with a lift still open. It failed 4 runs of 4 once it had rooms, so I suspected those, but it also failed 2 of 8 without them.

Two of its three clocks jump 48 hours ahead. Most of the site then agrees on that time, so it becomes the site's, and a lift that is owed meanwhile gets an earliest start two days on.
The runtime is right to wait for it. The load was wrong to expect it settled, and timers already go by the caller's clock for that reason.

The first fix gave a lift the true time, while the handler's was far out, on any day that set several clocks far ahead. That summed them over the day, and so eased 38 of 400 days.
With a planted bug, a host that goes by its own clock, day 358 had failed and now passed.

Now the day watches its machines. A site is excused from when most of its servers' clocks are far ahead at once, until the last of its processes has given that time up, since one that is cut off rightly keeps it.
A tractor is excused until it has heard the right time. The plan alone cannot say when that is: it knows neither which server a fault of a subject will hit, nor who has joined by then.
Scenarios on real processes get no such excuse, and are judged as before.
