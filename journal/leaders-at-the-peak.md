# Leaders at the peak

**Problem.** At a site's peak leaders changed with no fault: up to 11 times in 15 s on three servers, and [33 times on twenty](where-the-time-goes.md). Each change makes a full server load thousands of subjects.

There were two causes.

- **Balancing.** Each server averages its shards' commands every 2 s, at its own moments. As a load rises, one has counted a quarter of it and another nothing, so they seem uneven.
- **False alarms.** A collection on full cores stalls a server for 45 ms, before its links have learned to expect that.

`tessel bench --local --server-cores 4 --warmup 3s --concurrency 16384 --duration 12s --action process`, on a quiet machine of 32 cores, three runs each in turn. The first and third rows ran first in their turn.

| | Commitments, thousands a second | Suspicions | Needless elections |
| --- | --- | --- | --- |
| Before | 124, 116, 121 | 0, 4, 2 | 0, 7, 11 |
| **Balance by the loads of the last time that their sum was steady for 3 s** | 133, 118, 145 | 1, 2, 1 | 0, 10, 0 |
| A server that has used 80% of its cores for 200 ms says so, and gets a patience of 80 ms. | 132, 136, 140 | 0, 0, 0 | 2, 0, 1 |
| Both | 141, 135, 147 | 0, 0, 0 | 0, 0, 0 |

Both would be best here. But with a freeze every 4 s at 50,000 events a second, a server that had just taken over or caught up passed that 80% too. That was 16 faults of 54, and they cost 133 to 276 ms where the rest cost about 65.
I had reckoned with the mean of 55%. Time away matters more, and a false alarm teaches its link for ten minutes, so a long peak pays only at its start.
The longer patience is the commit "Give a server whose cores are full longer before it is a suspect", and was reverted. A signal that only overload gives, such as refusing requests, might have both.

## A backlog is that signal

The longer patience is back, for a server that has had 1 MiB of unanswered requests at both ends of 100 ms in which it used half its cores. A takeover's backlog is gone in 30 ms, and a slow handler's uses no cores.
Two runs at the peak had no suspicion and no election, though gaps reached 38 ms. They were not run beside a build without it.
