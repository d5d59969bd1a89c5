# A tractor's step for an abandoned item used up a new one

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor handled a message that only two servers had saved, and lost its radio before it synced that step. Those servers were abandoned. A new message, cancel or move then left the inbox unhandled, with no trace.
- **Cause.** A forced recovery takes a subject's last inbox sequence back, so the new item had the lost one's. The tractor's chain was whole, and only a request is compared with the step that takes it.
- **Fix.** Sequences leap by 2³² with each forced recovery, so the old step names no item and is rejected. Comparing the step's cause would not do: one new message had the lost one's sender, position and command.
- **Cost.** The ids of inbox and parked items have ten digits or more after a forced recovery, or a witness's seal, which the term does not tell from one.
- **Left.** A restore begins the count of leaps again, and keeps the sequences. So by reading, a subject whose shard leapt before a restore has no leap at as many forced recoveries after it. That was not tried.
- **Test.** `shard.TestAStepThatTookAnAbandonedItemUsesUpNoNewOne`.
