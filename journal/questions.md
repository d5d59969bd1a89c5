# Questions between subjects

## The problem

A vessel's discharge was built as a new user would. A refusal never reached a message's sender, so one job hung for good while the status said that all was well.
Each of its three questions needed a reply command, a timer, a check for stale replies and an `init`: 28 lines. Its timeouts made the block take 21,000 steps for 7,500 jobs.

The commit "Keep the work on questions, erasing and the freight example" had a first `Ask`. It fitted one of those three questions, since the reply had to come in the same step.
A retired receiver let it time out, and a late reply was dropped, with whatever it had granted.

## Where an open question lives

Only the last row was built, so the others have no numbers.

| Option | Why, or why not |
| --- | --- |
| A table of questions in the shard | It needs its own alarms, echoes, loading, mirror, firing on board and rule for retiring. Timers have all of those. |
| A commitment whose action is a request | A failover puts it in doubt, it has no order among messages, and a tractor cannot start it offline. |
| A library over `Tell` and `Schedule` | It cannot send a refusal, or answer for a retired subject, and each language needs its own. |
| **A message, and a timer on each side** | The step that uses the asker's timer up runs the handler, and a timer is used up once. The receiver's never fires, and only the step that answers may cancel it. |

Timers are limited to 1,000, and the trial had 3,632 jobs waiting at once. So questions are counted apart, up to 10,000. The counts are among a subject's rare fields, which a step reads only if it changes a question or would pass the limit of timers.

The shard checks that a step answers only what it takes or has kept open, and once. That is also why a tractor may answer outside its credential's `--send-to`.

## Naming the handler

The first `Ask` took a handler's handle. A handler that asks again then names itself, which Go refuses without an `init`. The question had to store that name, and a late answer to carry it, since the timer is gone by then.
A kind now has one handler for each command that it asks, found by the receiver's kind and the command. Nothing refers to it, so there is no circle. The price is that a missing handler fails the decision, and not the build.

## A reply that nobody waits for

| Option | Against |
| --- | --- |
| A handler at the asker | Every asker must remember to give the grant back. One that has retired cannot. |
| The asker keeps the question until the answer comes | It could never retire if none does. |
| Always return it to the receiver | The freight job must hear that a tractor took its move late, since that one may now hold the key. |
| **The asker's handler if it has one, and otherwise return it** | Two handlers to know of |

A kind with no handler for late replies simply refuses them, and the host turns back whatever is refused. That one rule also covers an operator's discard.
An answer's message has no command, so code that knows nothing of questions cannot run a returned reply as one. The kind `log` would have appended it.

A discard returns a reply only if the asker cannot have it. So neither a possible repeat after a restore nor one that may have set out is returned by it: a lost grant idles a tractor, and a false return gives it to two jobs.

## Answering for a retired subject

It has no holder and no journal, and receivers tell repeats by their senders' positions.

| Option | Against |
| --- | --- |
| A verdict in the delivery's receipt, as for a key | A repeated delivery must get the same verdict, so each needs a row. It misses questions that were in the inbox when the subject retired. |
| The row by which a refused message shows on its sender | It is told at least once, within a second, and is given up after a day. A return must come once. |
| **The subject's own outbox** | No journal has these messages. |

They bear the last entry's position, and indexes from 2²⁰, which no entry reaches. Order, marks, backups, `describe` and `message discard` then need no change.
They are left out of the stretches that are sent again from journals. Reading that code showed why: after restores of both sites, one of them would have had the last entry's real messages sent again under a new era.

## Older versions

- A server of version 6 ignores fields that it lacks, and would run a question as a plain message. So the sender holds it back from a site that is not finished, and delivers what is ahead of it.
- A shard refuses one for a tractor of version 6, so that `describe` says why it waits. The first version stopped there. But a question can reach the inbox just before such a tractor takes the subject, and its sender's later messages then overtook it. They now wait behind it.

## Traces

A step's messages have its trace. A dispatcher answers in the step that takes another job's release, so one trace would have gone on from each job to the next for ever. The receiver's timer keeps the question's.

## Planted bugs

Each was run on three seeded days.

| Bug | What says so | Days that fail |
| --- | --- | --- |
| An answer leaves the timer set, and the shard allows it | The checker: a question ended twice | 3 |
| A late reply is dropped | The checker: a reply reached no handler | 3 |
| A retired subject drops a reply | The errand's judge | Both that retire any |

A fresh day then said that a timer had fired early. It was the checker's fault. Three servers' clocks were ahead, which excuses that, but it looked for the timer's step among its own subject's, and that of a later answer is the asker's.

## The freight example

Its job, tractor and crane went from 503 lines to 468, though the crane gained a stop. The offer's timer, its reply command and the flag for lateness went. So did a timer for a tractor that is silent before it has answered, since a short timeout is safe once late answers are heard.
Its timers that wait for a tractor's silence or return stayed. Asking each spare in turn would be shorter, but would fill a dead tractor's inbox with offers.

Stopping a lift had a race that its first test missed. The tractor that replaces a recalled one takes the move under the old key, and is busy until that is denied. If the stop's report came first, the job asked it again too soon, and then waited for a person.

## Measured

The times are in [Performance](../docs/reference/performance.md#questions). A question is three steps and two deliveries, so its asker waits for four rounds of the log. The least is three, if a delivery were the receiver's step.
It allocates 420 objects on three servers, where a message takes 138 and a timer 95 to 100. Nothing was done to speed it up.

Work that asks nothing, in `test/cost` just before and after, over five runs:

| Allocations | Before | After |
| --- | --- | --- |
| A step | 23.9 to 24.0 | 23.9 to 24.0 |
| A commitment | 42.1 to 42.2 | 42.1 to 42.2 |
| A message | 137.8 to 137.9 | 137.8 |
| A timer | 94.3 to 99.9 | 95.1 to 102.1 |

Its entries, rows, flushes, rounds and bytes were the same.

The guide's application was given 10,500 jobs at once, on real processes. Its dispatcher kept 10,000 open and refused 500. With 200 tractors it emptied the queue in 7 s, through a kill of its worker.
It then had 156 free, and 44 lifts were in doubt, so no tractor was lost or lent twice.
That run had no stale questions. The dispatcher first refused all of those in one step, and by their size 10,000 would not fit in an entry. It now stops at a hundred.

## What to do first

1. A question that is unanswered long past its time shows only in `describe`. Its asker's due time shows the delay, but nothing lists a dispatcher that has lost the `Question`, and no operator can end it.
2. A refusal from a retired subject is lost if the shard that took it is abandoned, or that site is restored after 4 MiB of later deliveries. The question then times out. A returned reply [is sent again](bugs/a-returned-reply-was-lost.md).
3. A receiver is not told of a timeout or a withdrawal, so a job that asks again and again leaves a question each time. Replacing an asker's earlier one is the application's to do.

## Every pair

| Beside | Test, or why none applies |
| --- | --- |
| A failover; a move or drain | The seeded days, `test.TestEachQuestionEndsOnceThroughKillsOfServersAndWorkers` |
| An offline tractor, a dock and a takeover | `edge.TestATractorAnswersAnyoneOfflineButAsksOnlyWhereItsCredentialAllows`, `edge.TestAQuestionTimesOutOnBoardAndItsReplyThenReturns`, `edge.TestATakeoverUndoesATimeoutOnBoardAndTheQuestionEndsAshore`, `conformance.TestAKindConforms` on a real one that is killed offline, and the seeded days |
| A restore | `node.TestARestoredAskerHearsItsAnswerAgainAsAnEcho`, `node.TestARestoredReceiversSecondAnswerEndsNothing`, and the seeded days, whose jobs ask on their way to a lift |
| An abandonment | `node.TestAnOpenQuestionOutlastsAnAbandonment`, and those days |
| Retiring | `tesseltest.TestARetiredSubjectRefusesQuestionsAndReturnsRepliesAtOnce`, `tesseltest.TestAnswersWhoseHandlersAllRetireDoNotWaitForEachOther`, `shard.TestARetiredSubjectTurnsEachQuestionBackOnceThoughItIsDeliveredAgain`, and the errands of the seeded days and the black-box check. Amid restores and abandonments, `node.TestEachGrantIsTakenOrReturnedOnceThroughLosses`. |
| A parked or hung handler | `tesseltest.TestAParkedQuestionIsAnsweredWhenItRunsOrIsDiscarded`, `tesseltest.TestAParkedAnswerLeavesItsQuestionOpen`, `node.TestAnAnswerWhoseHandlerHangsEndsItsQuestionOnceItReturns` |
| A full inbox | `shard.TestAQuestionWaitsWithItsSenderForAnOlderTractorAndForAFullInbox`, and for the limit on questions `node.TestAReceiverWithNoRoomForAnotherQuestionRefusesItAtOnce` |
| Another site | `node.TestARetiredSubjectOfAnotherSiteRefusesThoughTheAskersSiteWasDown`, `node.TestADiscardedQuestionIsRefusedAndADiscardedReplyReturns`, and the seeded days |
| An unfinished upgrade | `node.TestAQuestionWaitsForTheFinishOfBothSites`, `shard.TestNoMessageOvertakesAQuestionInTheInboxOfAnOlderTractor` |
| Sealed, archived and expired history | The seeded days. An open question is a row, and nothing reads the entry that asked it. |
| TypeScript | `conformance.TestAKindConforms`, on a server, a worker and a tractor |
