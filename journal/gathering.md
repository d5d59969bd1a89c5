# Gathering

## The problem

[The rebuilt host](the-host-as-a-state-machine.md) and [flat records](flat-records.md) cut instructions and allocations by half, and the rate did not move.

A pointer chase on the same virtual machines says why. A load takes 6 ns from the core's own 1 MB, and 190 to 370 ns from anywhere else, since other tenants keep the shared cache empty.
A line that another core wrote last takes 270 ns. That is the time of 2,000 instructions. Counted from the records' sizes, a commitment brought about 265 lines to a core on its leader, in seven visits on five goroutines.
At 70 ns each, with fetching ahead, that is all of the 18 µs that the host and the gateway took.

Batches were also far smaller than they looked. On each server at the peak, with 4,096 in flight:

| A second | Each with |
| --- | --- |
| 3,400 messages from the client | 14 requests, for eight shards |
| 13,500 offers to a shard's runner | 3.5 requests |
| 6,600 wake-ups of a worker, and 7,200 proposals | 13 turns; 13 steps |
| 1,400 to 2,800 goroutines that each encode one state, while their shard waits 65 µs | |
| 1,550 Raft entries, in 195 rounds | 62 steps |

A step cannot be logged before the next round, so deciding it sooner buys nothing.

## What was built

| Change | Why |
| --- | --- |
| A shard's worker, and a Go client's link, rest after a batch (`pace.Gatherer`) | Larger batches. A rest is an eighth of a save, or a sixteenth of a request's wait, and 0.4 to 1.5 ms or nothing. The wait comes from Little's law, so no request is timed. |
| A busy shard's worker takes its own results, and makes the calls that have been instant | The result, the call and the outcome's step are one visit in place of three. The records that results free are used again while they are warm. |
| Instant calls share a goroutine | Each goroutine used to start the next while calls waited. |
| States are measured after 64 KiB of entries, in place of 2, while 64 in a row of their kind have kept their size | The weigher still sees each change within seconds, and one state that grows ends it. |
| Receipts are encoded as they are put in the stream's outbox | The writer sized each twice more, from another core's memory. |
| The host's count of memory is changed lazily, and its busiest counters have lines of their own | Every core wrote them for each commitment, and read their neighbours. |

A gatherer goes by the least of four windows of 50 ms, so a failover at a calm site brings no rest.

**An instant performer may still block.** It then has the worker's goroutine, but no subject and no effect. The worker's watch gives its place to another within 2 ms, and the destination's watch gives the calls behind it their own goroutines.
Counting it as a helper would have been simpler, but a performer that hangs once in a thousand calls would then use up the host's 256.
The applier could not make the calls, since nothing can take over its stack.

## Beside other features

| With | Test |
| --- | --- |
| A performer that hangs, is slow, panics or ends its goroutine | `host.TestAnInstantPerformerThatTurnsOnItsWorkerHoldsUpNoOther`, `TestInstantCallsThatAllTurnSlowSoonRunSideBySide` |
| Fences, moves, stale images, evictions | Four seeds of `host.TestPromisesHoldUnderRandomFaults` run as if busy. |
| Restores, retiring, parking, hung handlers, keys, checks | All of `host`'s tests were run once as if busy, with rests of no length. One failed: a result waited behind a slow kind's handler. Results now pass such a worker by. |
| A tractor | Its calls are never lent, and one subject cannot make a shard busy. |
| An unfinished upgrade, a backup, other sites | Nothing that is saved or sent has changed. |
