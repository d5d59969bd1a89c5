# Stopped work stayed open after a loss

**The bug.** Accepted work was cancelled, the site was restored, and the vehicle stopped and reported `FAILED`. The commitment stayed open, and took no ruling until `report_within` had passed, which may be hours. Nothing was lost or repeated.
`edge.TestWorkThatWasCancelledBeforeABackupDoesNotStayOpenAfterItsFailure` showed it.

**The cause.** An echo's `FAILED` is only shown, since the lost steps may have gone on under a fresh key. But the work stayed accepted, and so waited for a report that had come.

Only the last option was built, so none has numbers.

| Option | Against |
| --- | --- |
| Trust `FAILED` if `cancel_requested` is set | Wrong. A cancel after the restore sets it too, and the lost steps never saw that one. The job would be told that nothing was done, though a fresh key had done it. |
| Trust it if the work was accepted | Wrong. After a silence, a check can close the key of accepted work, which then gets a fresh one. |
| Mark the record at the loss, if it is cancelled by then | A new field, which each marking must set: `restore.go`, `retries.go` and `stale.go`. A second loss must not set it for a cancel that came after the first. An older tractor drops it. It helps only cancels that the backup has. |
| **Put accepted work in doubt when its own call's `FAILED` is only shown** | A person must still rule. |

The last covers the whole kind: any echo whose work has failed, cancelled or not. A doubt claims nothing, so it is safe.

**The fix.** The step that shows such a report also records a doubt. The shard allows that from format 7 on, by the same function that proposes it, so there is no new field. `spec/long.pml` has the move, and finds `BUG_FAILED_ECHO_STAYS_OPEN`.

The first design had two gaps:

- It asked for the present release. A deduplicated action's report may name an earlier call of the same work.
- A repeat of a report that is shown was no news. But a late `WORKING` takes the work out of doubt again, so a repeated `FAILED` now brings the doubt back (`edge.TestWorkThatFailsAfterALossCanBeRuledOnAtOnce`).

**What is left.** The doubt still waits for the silence on a site that is not finished, on a tractor of version 6, and after a late `WORKING` if the failure is not repeated. A mark on the record could be added later, to spare the ruling.
