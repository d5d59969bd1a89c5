# A clock that went back lowered epochs

**Found** by a reading of the code. If a shard went on empty twice, with the wall clock set back in between, its epochs fell.

**Cause.** [Epochs go on from the time of a loss](../epochs-after-a-loss.md), and at least 2,000 above the shard's last floor. An empty shard has lost that floor. The servers' list of abandonments had it, but added only 1.

**Fix.** While the clock is behind the last abandonment or restore that any server knows of, the list adds the same 2,000.

**Cost.** None while clocks are right.

**Tests.** `backup.TestEpochsRiseThroughTwoAbandonmentsThoughTheClockWentBack`, which failed without the fix.

**What is left.** A subject may have begun over 2,000 epochs between the losses. And where no server outlives both, only the clock orders them:

- Two restores of one backup have the same input but for the clock. `backup.TestEpochsRiseThroughTwoRestoresThoughTheClockWentBack` is expected to fail. An archive or another site may know the earlier era. Asking those was not tried.
- Two abandonments that know nothing of each other are alike but for their times. Halting both sides needs no clock, but lets any stale server stop the live site. It was not tried.
