# A second abandonment used inbox sequences again while the clocks were behind a restore

- **Found by** a reading of the code, as a limit of [an earlier fix](an-old-discard-hit-a-new-item.md).
- **How it showed.** On three real servers, restored by a build of the command whose clock was put an hour ahead, 150 requests were queued between two abandonments, and lost. The next got the sequence of the 73rd. A tractor's unsynced step for that one would have used it up.
- **Cause.** A forced recovery leaps to the time in its term, and that was below the restore's leap. What it added to the restore's was only two sequences for each second.
- **Fix.** Each forced recovery in the log adds 2³⁰ to the restore's leap. The batch already carries their count, which comes from the log's index and needs no clock. In the same run, the next sequence was 2³⁰ past the lost ones.
  That is half a second on the restore's scale, and an abandonment takes four, so a later restore still leaps.
- **Cost.** None.
- **Not taken.** Adding the count to the term's leap too. It grows for as long as a site lives, and could put that leap ahead of a restore that follows soon.
- **Limit.** Two abandonments that know nothing of each other have the same count. While the clocks are behind the restore, only their seconds set them apart, as before.
- **Test.** `shard.TestEachAbandonmentLeapsThoughTheClockIsBehindTheRestore`. Its batches now carry the count, as a leader's do.
