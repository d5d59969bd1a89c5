# Two open bugs after a loss

The first is fixed. The second has a test that is expected to fail. Its options come from reading the code: none was built, so none has numbers.

## A returned reply is lost

My first guess was that this is what a loss may take from any message. It is not: the test loses a plain message beside the return, and that one comes again.
The first note on this named the asker's shard. For a reply it is the replier's that counts. An asker that loses a refusal only waits for its timeout.

The design written here was a row for each returned reply. That alone would have made false returns. [The bug's file](bugs/a-returned-reply-was-lost.md) has the options and the fix.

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

The doubt for stopped work.
