# Telling a caller the settlement

## Problem

A caller learned how an action ended by following the subject's journal. That took a stream, 2.8 read barriers and 2.9 queries for each
commitment: 100 to 140 µs of the 513 that one cost.

## Options

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| The host holds the receipt until the settlement | Every layer between takes a held request for a slow one. Dispatch gives up after 5 s, the client resends after 3 s, and the gateway's overload control and its metrics count the action's time. If the host dies, the caller hears "unknown" for a step that is saved. |
| Two receipts, one for the step and one for the settlement | A second way back through forwarding, workers and tractors, and no form for HTTP or a unary call. |
| Always ask the shard's leader, with a long poll | It is right everywhere, but costs a goroutine, a context and a read of the row for each commitment. |
| The gateway holds the receipt. Its own host tells it if it can, and otherwise it polls. | Chosen. |

So the wait begins only when the request is over, and nothing below the gateway knows of it. A failover or a move during the wait needs no rule:
the poll goes to whoever leads.

## What keeps it right

- **No settlement is missed.** A host lists a commitment from the acceptance of the step that opens it, which is before its receipt leaves, until the
  acceptance of the one that settles it. A listener that finds it listed is in time. One that does not, polls.
- **The host may always give up**, and the listener then polls. It does so when it drops the subject's view, when its run ends, and after 5 to 10 s.
- **The poll needs no quorum.** A settlement is final, so any leader that has applied it is right. Only "still open" can be stale, and the receipt calls that "last seen".
- **A tractor's host tells nothing.** What it has accepted may yet be rejected. The poll goes to the site, and finding the commitment there also shows that its step is saved.
- **A doubt does not end the wait.** Most last until a check, a moment after the failover.
- **The wait ends before the caller's deadline.** Otherwise a slow action would turn a saved step into "unknown".

A queued request is answered at once. Its step may be hours away, and the bound is a minute.

## The benchmark's check

`tessel bench --action` must see an action that ran twice inside another process. So each action takes the next number of a counter and returns it.
A repeat uses up a number that no settlement shows. A few more commitments at the end make a gap of any repeat that came last.
