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

## What remains

An id of the caller's own says nothing of its age. The Go client stops its own retries of one when the era changes, but a later call is new. So are retries on board a tractor, and ids
that a client made while it had no link to the subject's site.

Messages that another site delivered after the backup are still lost. Their senders would have to keep them, send them again on seeing a new era, and hold later ones back
meanwhile. That is a second log of all traffic between sites, which a continuous backup would make needless.
