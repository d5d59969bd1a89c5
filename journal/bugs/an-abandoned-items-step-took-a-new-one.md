# A tractor's step for an abandoned item used up a new one

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor handled a message that only two servers had saved, and lost its radio before it synced that step. Those servers were abandoned. A new message, cancel or move then left the inbox unhandled, with no trace.
- **Cause.** A forced recovery takes a subject's last inbox sequence back, so the new item had the lost one's. The tractor's chain was whole, and only a request is compared with the step that takes it.
- **Fix.** Sequences leap by 2³¹ or more with each forced recovery, so the old step names no item and is rejected. Comparing the step's cause would not do: one new message had the lost one's sender, position and command.
- **Cost.** The ids of inbox and parked items have ten digits or more after a forced recovery, or a witness's seal, which the term does not tell from one.
- **A wrong guess.** A restore begins the log's terms again and keeps the sequences, so by reading they would not leap after it. But a forced term comes from the wall clock, so they do. For tractors a plain restore needs no leap, since it rejects every step of an earlier epoch. [For operators it does](an-old-discard-hit-a-new-item.md).
  Carrying the count through a restore was built, and taken out when its test passed without it. It would also have overflowed.
- **The year 2038.** That test's figures showed that the first leap, of 2³² for each count, overflowed from then on, and so left the sequences as they were. With 2³⁰ no term can.
- **Tests.** `shard.TestAStepThatTookAnAbandonedItemUsesUpNoNewOne`, `shard.TestSequencesStillLeapAfter2038`, `backup.TestInboxSequencesLeapAtEachAbandonmentThroughARestore`.
