# Parking what a handler fails on

## The problem

A message, timer or queued request was used up by any failure. One error ended a recurring timer for good, and a rolling deploy lost the
messages that reached old servers. Nothing was logged or counted. Two scripts on real processes showed it; both are now tests in `test/`.

## Where a parked item waits

These were weighed by reading. Only the last was built.

| Option | Why not |
| --- | --- |
| Leave it in the inbox, and have hosts skip it | Hosts and tractors read an inbox forwards by sequence. Each would need a second cursor, and a tractor takes a new page only when its last is empty. |
| The host writes a step for each later message that must wait | An entry for each, and the host must know exactly which senders are blocked, offline too. |
| The shard moves the item and its sender's later ones to a queue, and later copies them back under new sequences | Chosen. Readers are unchanged, and "an inbox item is taken once" still holds. |

The price is that a shard now removes items which a host may have read. The host drops them from its page, and reads no further until the step is
saved. A tractor takes no page from before that step. With that one check taken out, `edge.TestATractorParksAndItsNextReleaseGoesOnInOrder` failed on both its seeds.

Finding a sender's items needs an index. Scanning the inbox for each failure is quadratic, and a permanent index taxes every message. So it
is built on demand, when an inbox has a failure or is over half full. That also covers rows that the first release wrote.

## What "new code" means

A fingerprint of the executable misses a release that differs only by its settings. But no code changes without its process ending. So a
failure is tried again when its run ends or its subject moves. Back-off is by the shard's clock: clocks that were a month ahead for half a second
had put a retry off for as long.

## Who is a sender

Callers are anonymous. Counting all queued requests as one sender would let one mistyped command block a tractor, whose requests all pass
through its inbox. So a lane is a sender, and so is each request with its own id. A caller of an online tractor who did not ask to queue
would have heard `QUEUED` for a typo, so the server that waits for it discards the request with the handler's own failure.

## What went wrong

- Parked work was first a *problem* in status. The rolling deploy script then failed: it waits for `tessel status` between servers, and the messages
  parked on the last old server could clear only after that server's upgrade. They are now warnings.
- A move retries at once, so undocking handed parked items to a tractor of the first release, which would have used them up. A test showed it.
  Holding the retry back for 10 s after a move mended that case. Parking the copies again when such a tractor begins mends every case, and replaced it.
- A step that found its outbox full used to pause its whole subject. With parking nothing needs that, and the pause is gone.

## The courier

It read the front of every queue at each wake-up, and only then skipped the stuck ones. Now the shard names the queues that begin, and a queue is
read only when its destination has a leader. `test.TestQueuesStuckOnALostSiteSlowNoOtherSubject` has 2,000 queues of 100 messages stuck, on three
real servers with 12 shards. These are medians of 201, one run each, on a busy machine.

| | before, calm | before, stuck | after, calm | after, stuck |
| --- | --- | --- | --- | --- |
| a message | 5.7 ms | 24.2 ms | 4.8 ms | 4.9 ms |
| a commitment with a key | 8.2 ms | 17.0 ms | 5.4 ms | 5.0 ms |
| `/metrics` | | 2.7 ms | | 3.5 ms |
