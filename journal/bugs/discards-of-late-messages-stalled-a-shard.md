# Discards of late messages stalled a shard

**Found by** a model's test run on real processes, once. With 100,000 late messages on a retired subject, 16 discards at once stalled other subjects for 2.6 s.

**Cause.** Parked rows are in order of sender, and each discard decoded all of them up to its id.

**Fix.** A search by id compares keys, and decodes one row. Among 2,000 rows that is 4,058 allocations in the test's rig, where it was 26,038. The stall was not timed again.

**What remains.** The keys are still scanned. A discard for a subject that has not retired still decodes each row, since it may name a try's sequence.

**Cost.** Not measured.

**Test.** `shard.TestADiscardDoesNotDecodeEveryLateMessage`.
