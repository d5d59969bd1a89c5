# Retries across a restore

## The problem

A restore forgets the request ids that were saved after the backup. A caller that had been told `UNKNOWN`, and retried as the manual says, ran its request and its action again.

## Options

| Option | Why not |
| --- | --- |
| Refuse a retry on a lane that the restored shard does not know | A new lane's first request looks the same after any failover. |
| The caller says when it first sent the request | It rests on the caller's wall clock, and callers who resend only the id are not protected. |
| A field for the site's era, in requests and receipts | The same callers are not protected. |
| Run such a retry as an echo | It puts in doubt what the caller could be asked about. |
| **The era is part of each id that the runtime makes** | Chosen, and the only one built. Whoever resends the id resends the era. |

The name keeps its 20 characters on a site that was never restored, so entries do not grow. It has 90 random bits in place of 100.

## What went wrong first

Two tests of restores then failed, on requests that were new. In one, the client named a request for the era of a surviving server of the earlier site. So a client now takes the latest era that
any link tells, and gives a new id to a request that cannot have run. Both still failed at times, since their restores take no time: the client sent down a link to a dead server of the earlier site, and heard nothing. It
cannot know that the request did not run, so `UNKNOWN` is right. Those tests now use a new client.

## A caller's own id

Such an id says nothing of its age, and the restored site has no record of it. Only writing each id outside the site before its receipt would close that, at the price of an archive's
round trip on every step, and of stopping whenever the archive does. Treating every unknown id as an echo for two days would put all new work in doubt.

So the caller's word, first set aside above, was added beside the era: `first_sent_unix_ms`. A UUIDv7 or a ULID gives it unasked, and the Go client remembers the era of each id that ended `UNKNOWN`.
The comparison allows no slack for clocks. A minute's would refuse every new request in the minute after a restore.

An undated id that another process retries still runs as new. So do retries on board a tractor, and ids that a client made while it had no link to the subject's site.

## Messages between sites

A message that a site took after its backup was lost, and one whose receipt had not come back ran again as new. The earlier guess was that a continuous backup would make a remedy needless.
It only shortens the window.

| Option | Why not |
| --- | --- |
| The receiver acknowledges only what is backed up | Queues would move once in seconds, and stop with the archive. |
| Treat all that waits for a restored site as echoes | Messages written during the outage cannot have run, and would each need a ruling. |
| Keep deliveries for a time | The time must outlast the outage, and the size has no bound. |
| **Keep the last 4 MiB, and log when each parcel first sets out** | Chosen. It costs one more save on the sender's site. |

The receiver takes parcels only for its own era. Otherwise a new one could overtake the resent ones, and its mark would make them look like repeats.

What the earlier site sent from its lost seconds stays with the receivers, and a restored site's echo may send it again. Holding every message until it is backed up would end that, at the first option's price.
