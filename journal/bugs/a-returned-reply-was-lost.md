# A reply that a retired asker turned back was lost with the step that took it

- **Found by** reading the code, and then shown by a test.
- **How it showed.** A dispatcher granted a tractor to a job that had timed out and retired. The job's shard turned the reply back, and the dispatcher freed the tractor. An abandonment lost that last step, so the tractor idled for good. A restore did the same once 4 MiB of later deliveries had gone to that site.
- **Cause.** What a receiver loses is sent again from its sender's journal, and no journal has what a retired subject turns back.
- **Fix.** Such a reply gets a row when its delivery stops being kept. A gap is filled from those rows after the journal, which is their order. An index by date lets each cut of history drop those of its age. Refusals get no row, since a timeout stands in for each.

## The first design would have returned falsely

It had only the rows. But a reply and its return are milliseconds apart, so most losses that take the return take the reply's step too.
The dispatcher then still has the tractor, or has lent it to another job, and the return frees it a second time. The guide's dispatcher does not check. A restore within the 4 MiB did that already.

So a return now names the position, era and leaps that its reply came with. The replier's shard compares those with its journal's end, cuts and eras, and parks the return as `may_repeat` unless that step stands.
A reply that waited in the inbox has only its position. It is given the earliest era and leaps that the marks allow, which can cost a needless ruling but no false return.

Writing the test for a restore of the asker's site showed another way. That site forgets the return, is sent the reply again, and returns it again in a new era.
The rule for repeats missed it, since a retired journal gets no cut and no new era. A return that is an echo is now parked too, if its receiver may have had one that its sender forgot.

## Not taken

None of these was built, so none has numbers.

| Option | Against |
| --- | --- |
| Put the whole item in the queue's `UnkeptRow` | A reply may have 1 MiB, and the row is rewritten at each delivery. Nothing deletes that row, so the data would outlast its expiry. |
| Keep it without its data | `OnReturned` needs the reply to know what to free. |
| Append it to the retired subject's journal | Its last entry is final, for readers, sealing and expiry. |
| The replier sends its replies again | The asker's marks drop them, and must: it cannot tell which of them it took before it retired. |
| Ignore a return whose question is open, with no new field | The replier may have answered again by then, with another grant. |
| Drop the return of a lost reply, and return the second reply | It would spare the ruling. But the asker must then know, by question, that it did not take the first, and a wrong drop shows nowhere. |

## Cost

Two rows for each reply that a retired subject returns, for good if history never expires. They go at the first cut that is dated after them, so a shard that saves no more entries keeps its last ones.
Any other message costs one more comparison, with a field that is not set.

## Tests

| Beside | Test |
| --- | --- |
| An abandonment | `node.TestAReplyThatARetiredAskerTurnedBackOutlastsAnAbandonment` |
| A restore of the replier's site, and of both | `node.TestAReturnThatIsNoLongerKeptOutlastsRestoresOfItsReceiverAndOfBothSites` |
| A loss of the reply's step | `shard.TestAReturnAwaitsARulingIfItsReplyWasLost`, `node.TestTheReturnOfAReplyThatARestoreLostAwaitsARuling` |
| A loss at the asker | `shard.TestAReplyThatIsTurnedBackAgainAfterALossAwaitsARuling`, `node.TestAReplyThatARestoredAskerTurnsBackAgainAwaitsARuling` |
| A discard | `shard.TestOnlyAReturnThatWasDeliveredCanBeSentAgain` |
| Expiry | `shard.TestAReturnExpiresWithTheHistoryOfItsAge` |

## What was left

Only a retired asker's return named its step, and that asker dropped a possible repeat. [Another file](a-late-reply-returned-falsely.md) has the fix for both, which also replaced the guess for a reply that waited in the inbox.
