# The message of an unsaved step that an abandonment keeps could be dropped

- **Found by** a model's test runs on real processes, with two sites. In 3 of 9 runs that each gave up steps two or three times, one or two of some thousands of messages were in their sender's journal and not in their receiver's.
- **Cause.** The survivor had been cut off while it led, so its log ended with steps that were never saved. A forced recovery keeps those, since it cannot know that.
  The other two had meanwhile used the same positions, and sent messages from them. Both sorts had the same leaps, so the receiver's mark took the kept message for a repeat.
- **The rest of its kind.** The journal's cut came after the kept steps, though the histories part before them. So a mark from a lost step at a kept position did not count as lost.
  A kept message above that mark, or a later echo, could then be taken as new though it repeated the lost one.
- **Fix.** The forced recovery flags the batches past the survivor's commit point as unproven, and the shard notes each journal's first entry in them.
  The marking makes a cut there, and gives the waiting messages from there the new leaps and an echo. The cut remembers that echo, for when the journal sends them again.
  Receivers are unchanged: they already park an echo if they have a mark from behind a cut. It is a rule of format 5.
- **Options, by reasoning alone.**
  - A flag in the parcel. A receiver of version 4 would not know it, and it leaves the cut in the wrong place.
  - Treating every waiting message so. A survivor that merely lagged would have its whole backlog parked, where marks drop it rightly.
  - The Raft term in each parcel and mark, which would tell most true repeats. It costs every delivery, and changes the marks' rows.
  - Dropping the unproven entries. Some may have been saved and confirmed.
- **A wrong first version** set the flag only on the decoded batch. A continuous backup can read across the recovery from the replica's recent log, and would have replayed those batches without it.
- **Cost.** An unproven step may in fact have been saved, and its message taken. That one was dropped rightly before, and now awaits a ruling.
- **Unproven batches of format 4** were not covered at first. An abandonment in format 6 [flags those too](an-abandonment-in-format-4-repeated-actions-unasked.md#the-abandonment-finishes-the-upgrade).
- **Tests.** `shard.TestTheMessageOfAnUnsavedStepThatAnAbandonmentKeepsIsNotDropped` and `backup.TestTheMessageOfAStepThatACutOffLeaderKeptAwaitsARuling`.
