# One wrong clock

## The problem

A shard's leader stamped each batch with its own wall clock, and every timer and deadline up to that stamp fired. A firing is in the log, so a clock
that jumped a year ahead for a moment fired a year of timers, with their actions. It was found by reading. Seed 42268 showed a milder form: a clock
that was a minute slow stamped expiries, and its requests then expired early.

The kind is wider than the leader's stamp. A host's clock is the handler's `Now`, from which most timers are set, so a slow one makes them due at once
and a fast one puts them off. A gateway's clock stamps the expiry that counts after a power cut.

## Options

| option | why not |
| --- | --- |
| Fire timers by the shard's monotonic clock | It stands still in a power cut, and "by 10:42" is a wall time. |
| A leader that is far from its peers steps down | It leaves the host's and the gateway's clocks wrong, and a jump fires timers before anyone has noticed it. |
| Followers refuse a batch that is far from their own clock | That puts clocks into Raft's safety, and a site with a wrong follower loses a copy. |
| Bound how fast the stamp may rise against the shard's clock | After a power cut it must jump, and nothing then says by how much. |
| The median of readings sent one way | Each is late by its delay, so with right clocks two servers would differ by milliseconds. A timer could then be handled at a `Now` before it was due. |
| **The median of ranges, from round trips** | Chosen. |

The first five were reasoned about and not built.

## The design

Each process asks each server for the time once a second, and on each new link. The answer lies between the question and its arrival. The process keeps
the middle of the lower ends and the middle of the upper ends, against its own monotonic clock, and clamps its wall clock between them at each reading.
So a jump has no effect from its first nanosecond, and a right clock is never touched. It is one `env.Clock`, handed to the host, the replicas, the
dispatcher and the gateway, which is why no rule of the shard had to change.

- The clamp uses Go's monotonic clock, not `Uptime`, which is a system call. It is on the path of each step.
- With one server of three down there is no majority to ask. The silent server's last answer then makes up the number. A test jumps a clock in that state.
- With no such answer, the earlier time wins: a late timer can be made good, and an early one cannot.
- A leader proposes nothing until some server has answered, unless it is the only voter. That costs no time, since the question goes out when the link comes up.

## An outage whose first leader fails

A replica took any leader that it heard of as having accounted for the outage before it. One that was cut off 8 ms after its election had logged nothing,
so a request with a minute to live ran an hour later. A replica now counts an outage as timed only once it has applied a batch from a term that it saw led.

## Results

Seed 42268 failed 2 runs of 18 before. With the site's time alone it passed 40 runs, which misled us: of the next 100, 4 failed. The test of wrong clocks has eight cases: a year either way; before or after
the timers are set; with a server down; and across a restart of the site.

## A gap that a replica has timed

That seed has two or three wrong clocks at once, so the median is wrong too. It mattered only because a leader restarted, was elected again, and called the
gap an outage, though both other replicas had stayed up. Such a leader now asks them. It takes the reading of one that has applied the same last batch, since one
that lags may not know that a later leader's clock lost time, and a clock that runs ahead would cut a lease short. It waits 300 ms at most, and one round trip if all restarted.

The test for this showed the opposite fault. A follower has a leader's last batches before it hears that they are committed. If two servers then go off for a minute,
it applies those batches a minute late, and its stopwatch started again from their readings: the minute was lost, and a stale request ran. Within one term the
stopwatch now never goes back. It credits 98% of the time that it carries over, so that a quick clock cannot gain over a long term. If the late batch is from another term,
the replica counts the gap as untimed, and the site's time decides. Four of the test's six cases failed before.

## Several wrong clocks

We expected that to end the seed's failures. They rose, to 31 runs of 200 on one machine. Its last seconds restart two of four servers again and again, so some gaps are
real outages, while one clock is a minute slow and another two days. The lower median of those four is the minute-slow one, and a request stamped then expired when the site's time came right.

A site-wide monotonic clock in the log would take wall clocks out of every gap that some server outlives. It needs a new row and a second clock beside the one that times
leases, since it can run ahead of that one, and was not built. What was built is what NTP calls holdover: the median counts only if a strict majority is within a second
of it, and otherwise the last agreed time runs on. Clocks that are wrong by different amounts then cannot move the site's time, however many they are. A process that has just started
takes that time from a peer. The seed then passed 128 runs of 128.

## A wrong guess

Another site's status lacked its tractors, because a guest does not hear their reports. The first fix asked a shard's leader for the status, and its test
failed: a guest joins a site on the first call for it, and so knows no leader yet. It now waits for one.

## A dead server's clock

Seed 20120152 fired a timer 1.9 s early, in 12 runs of 12. A server had died while its clock was a minute ahead, and its last answer still made up the vote of three.
Seven seconds later a second server's clock jumped a minute ahead, and the two outvoted the third. Only one running server was wrong, so this was the product's fault.
A silent server now votes with the agreed time that it last had, and with its own clock only if it had none. The seed then passed 12 runs of 12.
