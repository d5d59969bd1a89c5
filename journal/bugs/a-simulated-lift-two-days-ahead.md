# A simulated lift was owed for two days on

Seeded day 31 ended with a lift still open. It failed 4 runs of 4 once it had rooms, so I suspected those, but it also failed 2 of 8 without them.

Two of its three clocks jump 48 hours ahead. Most of the site then agrees on that time, so it becomes the site's, and a lift that is owed meanwhile gets an earliest start two days on.
The runtime is right to wait for it. The load was wrong to expect it settled, and timers already go by the caller's clock for that reason.

On a day that sets several clocks far ahead, a lift now goes by the true time while the handler's is that far out. The day passed 8 runs of 8. A day with one such clock is judged as before.
