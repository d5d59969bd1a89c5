# A client's work must not grow with its backlog

## The problem

After a power dip of 2 s on 20 machines, the site was back in under 5 s. A busy Go client took 68 s once, and once never recovered.
Profiles showed two causes, both under the client's one lock.

- Each tick, and each change of a link, dispatched every parked call again, though no link was usable. That was 68% of the CPU.
- Each tick swept up to 8,192 calls of each link. With 20 links that took the whole tick, so a link's reader got about one batch a tick.
  Batches then came to look stale and healthy links silent, which added to the backlog.

## Options

| Option | Result |
| --- | --- |
| Leave parked calls alone until a link is usable, and expire them by a bounded scan | Cures the first cause. A short deadline behind long ones ends 50 ms late for each 8,192 that are parked. |
| One budget of sweeping for all links | Cures the second: a burst of 900,000 is caught up with in 5 to 6 s. But with a million in flight a link is swept every 6 s, so calls reach a new leader that much later. |
| A timer or a heap entry for each call | Not built. It puts a logarithm and cache misses on every request, to serve the few that are late. |
| **A timing wheel, and reviews when links change** | Chosen. |

The first two were throw-away patches. Both keep the sweep, and only ration it.

## The design

A call is booked in the wheel for the first tick at which time alone could move or end it: its deadline, or 3 s. An answer cancels the booking,
which is one store into a slice. So a call that is answered in time is never looked at. One that waits behind a server's backlog is looked at every 3 s.

All else that moves a call is a change of links. Each link has one flag, set when it is given a call for a shard that it does not lead, or loses a shard.
A change reviews the flagged links only. Changes during a review are merged into one more. The watcher sees to 1,024 calls of each sort, and lets go of the lock.

| Case, on a shared machine | Before | After |
| --- | --- | --- |
| 20 servers fall silent for 3 s and restart, under 100,000 requests a second: until the busy client has answers | 16 to 28 s, where an idle client took 1.4 s | 0.5 s, as did the idle one |
| A burst of 900,000 beside 100,000 a second, on 20 stand-ins that answer 400,000 a second | Never catches up | Within 8 s, beside other work that took most cores. The stand-ins need 3. |

The tests count looks at waiting calls. For 5,000 calls parked for 5 s there were 560,000, and for 5,000 that awaited answers 104,900. Both are now none.

## A wrong guess

The sweep also kept each call's wait current: a call behind a backlog is not late while its server answers earlier ones.
Working that out only at the review would resend a call at once if the server had just reached it. So each tick notes the time on the calls that the server has newly read past,
which is work in proportion to the answers.

A link's reader still takes the lock once for each batch. Handing over several at once was not needed.
