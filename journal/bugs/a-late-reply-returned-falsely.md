# A late reply returned to a subject that had lost it, and a retired asker dropped another

- **Found by** reading the code after [an earlier fix](a-returned-reply-was-lost.md), and then shown by a test for each.
- **How it showed.** A dispatcher granted a tractor to a job that had timed out, and was restored from before that step. The return was sent again, and the dispatcher freed a tractor that it still had.
  In the other case its lost steps had sent a job a plain message. Its first reply to that job then looked like a repeat, and the job had retired. Its shard dropped the reply, so the tractor idled for good.
- **Cause.** What a reply came with was kept on the outbox item of its return, and only if the asker had retired. A live asker's return is a message of its journal, and no outbox item outlasts a gap.
  And a retired asker has no place for a ruling, so its shard guessed.
- **Fix.** The answer itself now has an `origin`. The asker's shard adds the era and leaps as it takes a reply, and `TurnBack` copies them into the return with the position.
  Servers, workers and tractors all call that, in any language, and the shard refuses a return that differs from it. The replier's shard judges every return by one rule.
  A retired asker returns a possible repeat with a flag, and the replier parks it.

## Two more of the kind

- A subject records its new era with its first step after a restore, and the return may be what wakes it. A reply from after an abandonment then passed for the step that an older backup had at its position. The check now counts that era as begun.
- A possible repeat kept its flag after an operator had ruled it new. If it was then discarded, it did not return. The ruling now clears the flag, so no reply needs two.

## Not taken

None of these was built, so none has numbers. The first two would have needed no new field.

| Option | Against |
| --- | --- |
| Guess a reply's era from the asker's marks, as was done for one that waited in the inbox | It took the earliest era that they allow. That is wrong if an older backup is restored and then a newer one: the guess stands, and the true step does not. A return that is sent again from a journal has not even that. |
| Park every return at a subject that has ever lost steps | Each late reply would need an operator, for good. |
| A row at the replier for each reply | It is exact, but nothing says when a row can go, and each question would pay for it. |
| Park the possible repeat at the retired asker | Its parked items can only be discarded. The return would then need the replier's check too, and so perhaps a second ruling. |

## Cost

`Answer.origin` is a new field of format 7, and replaces `OutboxItem.reply`. A return has up to 30 bytes more. A reply is copied once on delivery if it has an era or leaps, as it does between sites or after a loss. Otherwise nothing changes, and the budgets of `test/cost` hold.

The shard does not know whether a kind has `OnReturned`. So a return that no handler would take can be parked too, and its asker's later messages wait behind it.

## Tests

| Case | Test |
| --- | --- |
| A live asker | `node.TestALateReplyReturnsOnlyToASubjectThatStillHasItsStep`, `shard.TestALiveAskersReturnAwaitsARulingIfItsReplyWasLost` |
| A possible repeat | `node.TestARetiredAskerReturnsAPossibleRepeatForARuling`, `shard.TestAReplyThatMayRepeatIsRuledOnOnce` |
| A tractor on either side, with no needless ruling | `edge.TestRepliesReturnFromAndToATractorWithNoRulingAfterAnAbandonment` |

## Retiring amid losses

No seeded day retires an asker amid a restore or an abandonment. `node.TestEachGrantIsTakenOrReturnedOnceThroughLosses` does, apart from the days, since a seed of it costs 5 s and one of theirs 20.
About a hundred borrowers at two sites ask a lender, while either site is restored or loses two servers, two or three times. An operator then rules as the manual says.
The lender must never free what it has not granted, and each grant must end taken or returned. `-grant-seeds` sets how many seeds it runs.

| Planted bug | Seeds of six that fail |
| --- | --- |
| A live asker's return is not checked | 5 |
| A retired asker drops a possible repeat | 5 |
| It returns one with no ruling | 0. No two of its grants are alike, so that return is true. The two tests of a possible repeat cover it. |

Its seeds need 6 to 117 rulings for 69 to 177 grants, which counts every message that is parked as `may_repeat`. It has no tractor.

## What is left

A site that is founded anew under its name has other subjects under the old names. A return that was on its way reaches one of those, as any message would.
