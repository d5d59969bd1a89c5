# The host as a state machine

## The problem

One type, `incarnation`, had 240 methods in 46 files, and reached into its table and its host from nearly all of them. It took closures as mail in 27 places,
started timers and goroutines, and asked in 65 branches whether it was on a tractor. No test could run a subject without a shard, goroutines and fake time.
52 of 666 bugs were in the order of a subject's inputs. In a profile of kept commitments the host and dispatch had 29% of all CPU, and made 33 allocations of 5.4 KB for each.

## The design

| Package | Has | Doors |
| --- | --- | --- |
| `host` | A runner for each shard: mail, workers, the open proposal | `Offer`, `Place`, `Wake`, `Yield` |
| `host/actor` | One subject | `Turn`, `Acknowledge`, `GiveUp` |
| `host/calls` | Leases, calls and checks | `Start`, `Check` |
| `host/load` | Loads, reads of states, audits, snapshots | `Start`, `Join`, `ReadState` |
| `host/standby` | Warm states | `Follow`, `Claim`, `Keep` |
| `host/crashguard` | Probes, marks, and code that was given up | `Begin`, `Local`, `RunTask`, `Encode` |
| `host/permit` | Shares of the cores and of the log | `Enter`, `Admits` |
| `host/base` | The surroundings, and the `Policy` | |

It was moved in two commits, by a type-aware renaming and scripts, so the rules kept their text. The 300 tests of `host` passed unchanged after each.

**A subject is not quite etcd/raft's `RawNode`,** in three ways.

- It runs handlers, which may never return, and no effect may wait behind one. The first plan had the loop drive one step at a time, and carry out the effects in between.
  But a step can make effects before its handler, such as refusals of other requests, or checks. Each such place would have had to return early, and the next one to be written would forget.
  So a subject calls `Worker.Flush` in the one place where a draft begins.
- It reads the time through `env.Clock`, and is not given it. Most turns need no uptime, a handler can make any reading stale, and a tractor must ask whether it knows the time before it reads it.
- It takes permits at once: a slot for a call, a core, a mark. As events, each would cost a turn. A call and its withdrawal still race on one flag.

Its tests give it a number for a clock, and a test of its source bars goroutines, channels, locks and timers.
Three cheap invariants always hold, and end the process if not. The rest are checked after each turn of every test that runs a host, the seeded days included.
The first run failed on one that I had stated wrongly: rejected steps' requests are back in line only once *all* steps in flight have their results.

**Rare effects share one list.** A list for each of 16 sorts would have to be looked at before every handler. The six that come in batches have their own.

**The policy** is a few flags and three small interfaces. A server has an `Uplink` that is always linked, so about 40 of the 65 branches are left.
They now name what differs (`Provisional`, `Starter`, `Marks`), and not who.

## What each change gained

The machine was shared with builds and tests, at a load of 60 to 200, and has no counter of instructions. So the counts in this table are firm, and its times are not.

| Change | Count | Time, three alternating runs unless it says otherwise |
| --- | --- | --- |
| The split, events and effects | The budgets held. | Not timed by itself. A step takes the runner's lock once less, and is encoded outside it. |
| No garbage of large records, and settlements that no handler is told of | In the host: 33 allocations and 5.4 KB for each commitment became 13 and 2.7 KB. The site's budget went from 70 to 45, and with keys from 80 to 60. | `BenchmarkKeptCommitment`, µs of CPU: 26.4, 26.4, 35.0 became 22.9, 24.0, 28.9. |
| A settlement only moves a standby's tip; steps are decoded in place | | None that shows. Following a commitment took 3.5 and 3.2 µs, and then 3.2 and 3.4, in two runs of a benchmark that was not kept. |
| Resent requests in batches | Of 402 loads and lookups, 7 or 8 need a query of their own. The rest take at most 8 queries. | None that shows. On a quiet machine, `bench/failover` at 50,000 a second gave the client median times away of 81, 75 and 71 ms before, and 74, 76 and 87 after, of five faults each. |
| Forwarding in batches | 100 requests for a worker take one frame, and one visit to its host, in place of 100. | Not timed. |
| Maps read without reflection | | A typed step on a map of 16, µs: 12.2, 10.9, 10.6 became 6.9, 7.8, 7.9. A flat state took 5.3 to 7.8. Maps of 60 and 1,000 have twins, and did not change. |

**A whole site showed no gain in CPU.** On a quiet machine, `tessel bench --local --server-cores 4 --duration 8s --warmup 3s --subjects 100000 --action process --concurrency 4096` ran in turn
just before and just after the changes to garbage, standbys and forwarding. The split and the takeover's batches were on both sides.

| | Before | After |
| --- | --- | --- |
| µs of CPU for a commitment | 82.8, 73.9, 73.7 | 73.8, 74.6, 70.7 |
| Thousands a second | 124, 135, 135 | 135, 134, 140 |
| Peak memory, MB | 1,043, 1,100, 1,142 | 978, 990, 1,070 |

The medians of CPU are the same. Five pairs on the shared machine ranged from 67 to 233 µs, and four were worse after.
In one pair of profiles the host and dispatch went from 29.3% of the CPU to 28.0%, though the second was still creating subjects.

**The aim was a third of the host's CPU, and that was missed by far.** Allocations came near it.

### Garbage

The costliest lines of the profile were allocations of large records, since new memory is in no cache. Requests, attempts, seats, changes and events are now used again.
What a handler, a performer or a caller may keep is not: the commitment, its promise, its settlement, its id and key, the receipt, and the context of a call.

- A record is recycled only if its step was accepted, and nothing can still name it. A lookup under way, a key's timer that has fired, or a call that was withdrawn on its way to the executor each leave it to the collector.
- A performer may keep its context, which led to the call. After a success or a failure it now leads nowhere, and `CheckLease` fails. Answering "it holds" would suit a follow-up request, but would let a late send follow a failure.
- That a kind has no outcome handler was first a field beside the kind. Three tests of tractors wrap a kind to give it one, which was then never called. Now the kind itself says it, and a wrapper does not inherit that.
- Drafting straight into the command was not built. The copy is 350 bytes, and its cost is the first write to new memory, which would stay. The log keeps commands, so that memory cannot be used again.

### Takeovers

Each resent request was offered, looked up on one of 32 lines, placed, and then had a load and a lookup on two pools. All of those took the applier's lock by themselves.
Now a shard has one goroutine that places what waits for its fence, and one that loads and looks up, 64 at a time, from the leader's memory. Anything that could wait goes alone, as before:
a stale standby, an audit, a subject with trials, or a lane that is not in memory. In `test/cost`, where lanes are new, about half of the lookups still do.

### Maps

A map's layout depends only on the sizes of its keys and values, so a usual one is read as a map of plain words. That rests on the runtime, and a test reads maps of eight layouts at four sizes.

## What stands in the way

The profile is flat, and made of waits for memory. No line of the host has 1% of a server's CPU, and the largest item in `BenchmarkKeptCommitment` is `prefetch`, at 10%.
A commitment visits its subject five times: the request, its result, the call, the outcome and its result. At the peak those are tens of milliseconds apart, so each finds the caches cold.
They touch a subject of about 270 bytes, its work (344), view (240), request (392), attempt (872) and commitment (312).

Next, in order:

1. Move the rare fields out of `InFlight` (296 bytes, in each request and attempt) and `calls.Call` (392), and put the view inside the subject.
2. Let a settlement of a kind with no outcome handler be drafted in the short turn that follows its call. That saves one of the five visits.
3. Read inboxes in the same batches as loads. Those reads are 4% of the CPU of a message.
4. Answer a lookup of an unknown lane from memory, and mark a batch of retried requests with one write, in place of two for each.

## Beside other features

| With | Test |
| --- | --- |
| A failover | `host.TestAShardsResentRequestsAreTakenUpInAFewBatches`, `dispatch.TestRequestsThatWaitForAFenceArePlacedTogetherAndInOrder`, `actor.TestAFencedSubjectStartsNothingMoreAndReportsItsSavedRelease`, the seeded days |
| A move or drain, a restore, an abandonment, another site, an unfinished upgrade | The seeded days and the tests of `node`, which run on this path with the invariants on. Nothing that is saved or sent has changed. |
| An offline tractor, a dock, a takeover | The tests of `edge`. A tractor's calls are never recycled, and its loads never batched. |
| Retiring, a parked or hung handler, a full inbox | `host`'s own tests, unchanged. A scratch that was lent to a hung handler is never used again. |
| Sealed, archived and expired history | A batch takes only standbys that lack no entry. Any other load goes alone, as before. |
| TypeScript | `host/child`'s tests. Its kinds use no lent room, and still get each outcome. |
