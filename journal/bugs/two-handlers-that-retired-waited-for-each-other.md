# Two handlers that retired waited for each other

**Found by** a model's test run on real processes.

**How it showed.** A drive failed, and the lift after it was cancelled. Both outcome handlers retired the job, and neither ever succeeded. Nor did a message and an outcome that both retired.

**Cause.** The first handler failed for the unsettled commitment, and the second because the first had. From then on each barred the other. Only parked items had an order.

**Fix.** From format 6, all work whose last failure was a refused retirement has one order: timers, handlers of commitments, messages. Later work of that sort does not bar earlier work.
Timers come first because a parked timer stays set, and so bars all the rest. Work that failed in any other way bars a retirement as before.

**What was not taken.** Neither was built. Saving every decision and retiring only with the last would save half a decision, and a last handler that saw the job ended might not retire.
An order by time would let a message drop an outcome, whereas a message that loses stays in the parked list.

**Cost.** The losing handlers' decisions are not saved. Two timers that both retire, and do not cancel each other, still fail for the other's being set, until one is discarded.

**Tests.** `shard.TestOfTwoOutcomeHandlersThatRetireTheEarlierDoes`, `shard.TestAnOutcomeRetiresAheadOfAMessageThatCouldNot`, `shard.TestATimerRetiresAheadOfWhatItKeptFromRetiring`.
