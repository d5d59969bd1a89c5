# Mending mishaps

## The problem

In a trial as a new user, three ordinary mishaps each paged someone, and could not be cleared, or only one at a time. A fourth was invisible.

- A worker died between a release and its call. The operator could rule only `fulfilled` or `cancelled`, and the job took the second for a failed lift.
- One message to a mistyped site held an alert for good.
- Each late reply to a retired job was parked, and had to be discarded by its id.
- A busy tractor refused a job's message, and only the tractor's journal said so.

## Not started

The first sketch had the runtime send the action again under a fresh key. But a chosen key cannot be replaced, and the job may want another crane by then.
So the ruling is a cancel with one more flag, and the handler owes the work again. That needed no new transition.

- **The lease.** Holding the ruling back until an earlier host's lease ends was the first idea. But the operator looked before that, so the finding would be stale when it was applied. It is refused instead, with the time that is left.
- **Evidence.** A report of failure agrees with a plain cancel, and word of work after a settlement is ignored. Both disprove this ruling, and the second means that a crane is moving while the job orders it again.
  A journal's contradiction needs another ending than the commitment's, so the shard records these, as it does a crossed ruling.
- **A ruling that waits for a tractor** may meet work that was accepted on board. Applying it with a warning would have the job order the work twice. It is left as overtaken.

## Discarding messages

This was ported from the commit "Keep the work on questions, erasing and the freight example", which a reading had found fit to land as it was. It was not.
A leader never reads a queue whose destination is out of reach, so it went on counting the emptied queue as stuck, and the alert stayed until the next election. A discard now has that queue read once.

A discarded message stays in its sender's journal, from which a restored receiver is sent what it lost. A row for each discard keeps it out of that.

## Late messages

No host runs a retired subject, so the shard must know what its kind wants.

| Option | Against |
| --- | --- |
| A flag in the last entry | An operator's retirement has no code at hand. Whoever adds the declaration after being paged is still paged for every job that retired before. |
| A flag in each batch | Bytes on every batch |
| **A row for the kind, which the leader sets from what hosts announce** | It lags by up to a second, in which a message is parked as before. |

It drops only while all of the kind's hosts say so, since dropping is what cannot be undone.

Discarding in bulk is a loop in the command, over what it has listed first. A live subject's items go from the last to the first, since what waits behind a discarded item is tried at once.
A retired subject had no record of who discarded its items. It now keeps each without its data.

## Refused messages

A notice as a parcel in the receiver's outbox would have been ordered and durable for free. But it would take room there, be sent again from journals that do not have it, and page someone if the sender's site is not in the receiver's config.
So the receiver's shard keeps a row, and its leader tells the sender's shard once a second. That keeps the latest eight by position, so repeats and order do not matter. It keeps no count, which a repeat after a failover would spoil. The metric counts at the receiver.

## Under faults

The seeded days' extra `mending` has a kind whose calls are lost, whose messages go to a mistyped site, and whose notes are poisoned. An operator rules and discards all day, and closes a key at the crane before ruling that it never started.
Each job must be done once, and the journals must have each discard once. 41 such days found no fault. With the record of a discard left out of its entry, the three days that I looked at all failed.
It ends before a day's restore or abandonment, and its subjects are on no tractor.

## Every pair

| Beside | Test, or why none applies |
| --- | --- |
| A failover; a move or drain | `shard.TestNobodyFindsThatAnActionNeverStartedWhileItsHostMayStartIt`, `node.TestAKindDropsLateMessagesWhoeverRetiredItsSubject`, `node.TestARefusedMessageShowsOnItsSenderThoughThatSiteWasDown`. The rest is in the shard, whoever holds the subject. |
| An offline tractor, a dock and a takeover | `edge.TestAnyReportContradictsARulingThatWorkNeverStarted`, `edge.TestARulingThatWorkNeverStartedYieldsToAReportOnBoard`, `edge.TestATractorRecordsADiscardThatWasMadeWhileItWasOffline`. A takeover leaves a barrier, as a failover does. |
| A restore; another site | `node.TestADiscardedMessageIsNotSentToASiteThatWasRestored`. `not-started` passes the checks of any cancel after a restore. |
| An abandonment | `node.TestADiscardOutlastsAnAbandonment`. A discard that no survivor has is lost like any other command, and its messages are then on their way again. |
| Retiring | `shard.TestADiscardTakesOnlyTheMessagesThatWereSeenAndIsSafeToRepeat`, `shard.TestLateMessagesAreDroppedOnceEachOrElseParkedUntilSomeoneDiscardsThem` |
| A parked or hung handler; a full inbox | `test.TestAnOperatorMendsMishapsFromTheCommandLine`. The record of a discard is no mail, so it needs no room, and a notice goes in no inbox. |
| An unfinished upgrade | `node.TestLabelsAndMendingWaitForTheFinishOfAnUpgrade` |
| Sealed, archived and expired history | None of it reads a journal. |
| TypeScript | `conformance.TestAKindConforms` |
