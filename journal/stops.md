# Stops

## Problem

A cancel only marked accepted work. The crane heard of it in the answer to its next report, up to a third of `report_within` later, and only if it looked. A vehicle behind the gateway never did.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What makes a stop durable | The record: cancelled, accepted, and no answer noted | A commitment of its own needs a release, a lease and a slot, which a stop must not wait for. It would also outlive the work, and keep its subject from retiring. An outbox item reaches only shards. |
| Who sends it | The subject's holder | The shard's leader has no performers, and cannot reach a vehicle in a lane. |
| When | Once the cancel is saved | At the decision would save about a millisecond, but a fenced host would stop work that nobody has cancelled. |
| On a tractor | Once the cancel is flushed | Waiting for the site would make a stop useless offline. The price is that a rejected cancel has stopped its work. The report then settles it truthfully. |
| Work in doubt | It gets a stop, and another if it proves accepted | Accepted work alone is simpler. But a call whose 202 was lost is just the one that nobody watches. |
| Before the upgrade's finish | Sent, and remembered only in memory | Holding stops back would leave a crane moving for a format's sake. A setback could have carried the failure, but each `WORKING` clears that. |
| The limit | 256 for each destination, outside the executor | The executor's breaker may be open because of the very work that is to stop. With no limit, a mass cancel takes every descriptor. |
| A stop that stays unanswered | Shown as a call that keeps failing | A trouble of its own needs a new value, alert and words, and version 6 would not know it. |

## Traps

- **A stop can overtake its call.** In a doubt the old host may still be sending. The outside system says that it has nothing to stop, and then accepts. So the record says whether the work was known accepted, and an acceptance makes the stop due again.
- **`cancel_requested` has two meanings.** A missed latest start sets it on a repeatable action in doubt, whose first call may have started in time. Stopping that would turn a bound on starts into a deadline.
  And a real cancel after it was no news to the shard, so such work could never have been stopped. From format 7 it is news, and clears the missed term.
- **A chosen key may be a rival's,** in an echo or before its grant. A system that stops by key would stop the rival, so such a doubt gets none.
- **Another system says "stopped" too.** A stop is weighed as a closed key is: none goes to another id, and an answer from another address does not count.
- **The kind `log` could not cancel offline.** Only the site took cancels. An append now can.
- **A `WORKING` report forgets a commitment's failures.** A stop's are kept under a key of their own, or they would never show.

## Cost

A commitment that is never cancelled has one more nil pointer, and its subject tests one more nil map for each saved step. No budget of `test/cost` changed.
A stop costs one entry, for its answer. Failures are written at the 2nd, 4th, 8th try and so on: ten minutes of them, over 120 tries, take six entries.
[The figures](../docs/reference/performance.md#stops) are for the kind `log`. A cancel in an append takes one save before its stop, and one through the inbox takes two. Go and TypeScript performers were not timed.

## The checker

The extra `stops` has subjects cancel two thirds of their long actions from overdue handlers, which run offline too, and an operator cancel others. Half of the first sort go on until they are stopped.
The outside system leaves up to four stops unanswered, and forgets one that comes before its call. Faults were planted in the host, and three days played with each:

| Planted | Caught as |
| --- | --- |
| Any result counts as heard | "a stop is recorded as answered, which the outside system never did", on all three |
| Only the epoch that made the call sends its stop | "cancelled work was accepted, and was not told to stop until it answered", on one |
| Accepted work that was ever in doubt is stopped | "work was told to stop, though nobody cancelled it", on the two whose output I read |
| No repeat after a failure | **Not caught, and no fault there:** the idle subject forgot its tries, and the next report began them anew. `host.TestAStopRepeatsThroughAFailoverUntilItsCommitmentIsSettled` has no reports. |

134 days with the extra, among all the others, found no fault in the real code.

## Every pair

| Beside | Test, or why none applies |
| --- | --- |
| A failover | `host.TestAStopRepeatsThroughAFailoverUntilItsCommitmentIsSettled`, `host.TestNoStopGoesBeforeItsCancelIsSaved`, `host.TestAStopInADoubtWaitsForNoLeaseAndIsSentAgainIfTheCallWasBehindIt`, the seeded days, and the gateway's run |
| A move or drain | The seeded days |
| An offline tractor, a dock and a takeover | `edge.TestATractorStopsWorkWithNoLinkAndThroughAReboot`, `edge.TestACancelAtTheSiteStopsATractorsWorkAtItsReturnOrItsTakeover`, `edge.TestWorkThatARejectedCancelStoppedIsSettledByItsReport`, `test.TestATargetIsToldToStopByAServerAndByATractorWithNoLink` |
| A restore; an abandonment | `edge.TestAnUnansweredStopFollowsItsSubjectEverywhere`, `commitment.TestWhichWorkIsStoppedAndUnderWhichRelease`. A cancel that was in the lost steps is lost, like any step. |
| Retiring | `host.TestASubjectRetiresWhileItsStopIsUnderWay` |
| A parked or hung handler | `host.TestAStopGoesOnBesideParkedAndHungHandlers`, and for a deadly stop `host.TestAStopThatKeepsKillingItsHostIsSentAtGrowingGaps` |
| A full inbox | `host.TestACancelStopsWorkThoughItsSubjectsInboxIsFull`. An operator's cancel waits its turn there. |
| Another site | The seeded days, which pin subjects to other sites' servers, and `host.TestAStopGoesToNoOtherSystem` |
| An unfinished upgrade | `host.TestAStopIsWrittenDownOnlyOnceTheUpgradeIsFinished`, `edge.TestWorkIsStoppedDuringAnUpgrade`, and the seeded days. No program of version 6 was run beside a stop. |
| Sealed, archived and expired history | A long action keeps its row while it is unsettled, so no stop reads a journal. |
| TypeScript | `conformance.TestAKindConforms`, on a server, a worker and a tractor |

## Next

1. A stop's tries are turns of its subject. So a handler that hangs delays them until it is given up, and a subject that must load again while its shard has no majority sends none meanwhile. Repeating in `calls.Stop` would mend both.
2. After a failover, a subject with a stop due is woken in its turn among all that owe something. `shard.Need` could put it first.
3. `describe` cannot tell an action that has no stop from one whose first try is under way.
