# Traces

## The problem

A planner's `traceparent` was dropped at the API, so a crane's span began a trace of its own. The call may come minutes after the request, from another server, and by way
of other subjects' messages. So the context must be saved, and a request without one must pay nothing.

## Options

| Option | Result |
| --- | --- |
| Keep it in the host's memory | Nothing is stored, but a failover or a queue loses it, and those are the cases that someone traces. |
| Link OpenTelemetry's SDK, and export spans | Each server and tractor would need an exporter's settings and queue, and a tractor is offline for minutes. The feed already has each entry's time, so a reader can make spans. |
| Only `Entry.trace`, which the shard copies to commitments and outboxes, as it does an echo | One copy in the journal. But it adds rules to the shard and the tractor's mirror, and a field of `Commitment` takes a record off its flat form. |
| **A field in the entry, the message and the promise** | A promise is stored, folded and mirrored whole already, and so is a message. The shard gains one assignment, from a message to its delivery. Chosen. |

The field is a pointer to a message, so a struct without a trace grows by 8 bytes and not 32. It holds the headers' text, not their 25 bytes, so JSON readers and every
language's propagator take it as it is. `*Trace` has `Get`, `Set` and `Keys`, which makes it a carrier with no import. Only a test links OpenTelemetry.

By `test/cost`, for one commitment on three servers:

| | Entries | Rows | Flushes | Bytes on links | Allocations |
| --- | --- | --- | --- | --- | --- |
| No trace | 2.02 | 0.23 | 2 | 1,186 | 42 |
| A new random trace for each | 2.02 | 0.23 | 2 | 1,548 | 67 |

The budgets for work without a trace did not move. The 25 allocations are the generated decoder's on each replica, and the copies that keep a promise from holding a batch's buffer.

## Decisions

- **A handler follows its own input.** The first plan gave every handler of a step the entry's trace. But one step can cancel commitments of several traces, and the second
  outcome would have joined the first's. An outcome handler now has its commitment's trace, or none.
- **A trace never changes a verdict.** It is added after the decision is admitted, and only below half of the limits on an entry and on what a subject owes. A malformed one is ignored, as the standard asks.
- **The shard checks it too.** At first only hosts did. But a tractor writes its own entries, so it could have saved a trace with a line break, which a server would have put among a later call's headers,
  or one that is not UTF-8, which makes a page unreadable. A reader of `wellformed.go` noticed that every other text is checked there. `TestAShardSavesNoMalformedTrace`.
- **Timers do not carry it.** A timer that sets itself again would keep one trace for years.
- **Another site may not have finished its upgrade.** Its leader refuses a delivery with a field of format 7, so one traced message would have blocked its queue until then.
  The sender strips the traces for such a site. A queued request is treated alike.

## Every pair

| Beside | Test |
| --- | --- |
| A failover | `TestTheCranesSpanJoinsTheCallersTraceAfterAFailover`, on real processes with OpenTelemetry's SDK, by HTTP, gRPC and the Go client |
| A restore, a power cut, a chosen key | `TestATraceFollowsItsRequestAndNoOther` |
| A tractor, a worker, TypeScript | `TestAKindConforms`, case "traces"; `TestEveryPosterPassesATraceOn` |
| A question; a stop | `TestATraceComesBackWithARefusedQuestionAndGoesOnToAStop`. Both were added beside traces, and a refusal that was turned back had lost its trace. |
| A queued request | `TestATraceWaitsInTheInboxWithItsRequest` |
| Another site; an unfinished upgrade | `TestATraceIsDroppedForASiteWhoseUpgradeIsUnfinished` |
| A real version 6 | Tried once by hand. Traced requests went through each server of a site that rolled from the released program, went back, rolled again and finished. None failed, and the crane saw traces only after the finish, and never from a tractor of version 6. |
| A move, a drain, a dock, a takeover, an abandonment | No test of their own. The next holder loads the promise, as after a failover. 58 seeded days passed once with a trace on every request; their checker does not look at traces. |
| A parked or hung handler; a full inbox | None. The item waits whole. |
| Retiring; sealed, archived and expired history | None applies: nothing reads a trace back from an entry. |

## Next

A reader of the feed that exports spans. Traces on a report of a long action, whose own `traceparent` is ignored. A place in `core/inplace`, if most requests come to have one.
