# Two open bugs after a loss

Each has a test that is expected to fail. Neither is fixed. The options below come from reading the code: none was built, so none has numbers.

## A returned reply is lost

A dispatcher grants a tractor to a job that has timed out and retired. The job's shard turns the reply back, and the dispatcher frees the tractor.
An abandonment then loses the dispatcher's last step. It has the grant again, and never hears the return. The tractor idles for good, and nothing shows it.

My first guess was that this is what a loss may take from any message. It is not.
`node.TestAReplyThatARetiredAskerTurnedBackOutlastsAnAbandonment` loses a plain message beside the return, and that one comes again, from its sender's journal.
No journal has the return, so `noteUnkept` leaves it out.

The first note on this named the asker's shard. For a reply it is the replier's that counts. An asker that loses a refusal only waits for its timeout.
A restore of the replier's site takes the same path once the return has left the 4 MiB that are kept. That case has no test.

| Option | Against |
| --- | --- |
| Put the whole item in the queue's `UnkeptRow`, as a stretch of one | It is a few lines, with no new field. But a reply may have 1 MiB, and the row is rewritten at each delivery. Nothing deletes that row, so the reply's data would outlast its expiry. |
| Keep it without its data | `OnReturned` needs the reply to know what to free. |
| Append it to the retired subject's journal | A retired journal's last entry is final, for readers, sealing and expiry. |
| The replier sends its replies again | The asker's marks drop them, and must: it cannot tell which of them it took before it retired. |
| **A row for each returned reply** | A new table, and a rule for its expiry |

The design:

1. `noteUnkept` writes each item with `Answer.Returned` under its sender, receiver and place, whole and with its echo. Refusals stay out, since a retired dispatcher may send any number, and a timeout stands in for each.
2. `Gaps` pages through those rows. `closeGap` delivers those that the receiver's marks lack after the journal's stretches, which is their order, with `FirstSentIn` and `LostSinceUnixMs` as `resend` sets them. They stay out of the stretches, for [the reason given before](questions.md#answering-for-a-retired-subject).
3. A row goes when history of its age expires. It needs its own date, since it may be much younger than the last entry.
4. Only a question makes such a row, so it needs no gate but format 7.

Test it with a restore of either site and of both, a discard, and expiry. A false return is worse than a lost one, since it lends a tractor twice.

## Stopped work stays open

`speaksFor` distrusts an echo's `FAILED`, since the lost steps may have gone on under a fresh key. Work whose cancel is in the backup cannot have: `OnEvidence` and `needsFreshKey` give it none.
So this is a needless wait, and nothing is lost or repeated. `edge.TestWorkThatWasCancelledBeforeABackupDoesNotStayOpenAfterItsFailure` shows it, and takes a settlement or a doubt as its fix.

| Option | Against |
| --- | --- |
| Trust `FAILED` if `cancel_requested` is set | Wrong. A cancel after the restore sets it too, and the lost steps never saw that one. The job would be told that nothing was done, though a fresh key had done it. |
| Trust it if the work was accepted | Wrong. After a silence, a check can close the key of accepted work, which then gets a fresh one. |
| Mark the record at the loss, if it is cancelled by then | A new field, which each marking must set: `restore.go`, `retries.go` and `stale.go`. A second loss must not set it for a cancel that came after the first. An older tractor drops it. It helps only cancels that the backup has. |
| **Put accepted work in doubt when its own call's `FAILED` is only shown** | A person must still rule. |

The last covers the whole kind: any echo whose work has failed, cancelled or not. A doubt claims nothing, so it is safe.

The design: the step that records such a stray report also records a doubt, whose reason names the report. `guardSilence` now refuses a doubt of accepted work whose report is not late.
From format 7 it must allow one in a step that takes a `FAILED` with the present release and key. An older tractor goes on waiting. `spec/long.pml` needs the same move.
The mark can be added later, to spare the ruling.

## What to do first

The returned reply, since it is a loss.
