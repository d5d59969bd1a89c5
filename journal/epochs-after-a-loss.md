# After any loss, epochs go on from the clock

**The problem.** There were two rules. After a restore, epochs went on from its time in Unix milliseconds. After an abandonment, a subject skipped one for each 16 ms
of the lost history, plus [all earlier skips](bugs/a-second-abandonment-took-an-epoch-back.md). An empty shard took the loss to be a day, which is 5.4 million epochs.
A model's test runs on real processes showed three faults:

| Sequence | Result | Why |
| --- | --- | --- |
| A shard goes on empty twice | The epoch falls by a few | The sum of the skips was lost with the shard. |
| Restore, empty shard, restore of the first backup | It falls by millions | The skip had put it 90 minutes ahead of the clock. |
| Restore, empty shard, backup, restore | New dated requests are `superseded` for 90 minutes | The floor must be above the backup's epochs, and is also the era, which dates requests. |

That was the skip's third bug. A count that is added to what is left cannot be right, since nothing may be left.

| Option | Verdict |
| --- | --- |
| Keep the sum in the servers' list of abandonments | Mends only the first row. Not built. |
| Give the era a number of its own | Mends only the third, and eras are in released ids, parcels and marks. Not built. |
| The clock in seconds on a site that was never restored, to stay below 2³² | A subject can begin several epochs in a second, and there would still be two rules. Not built. |
| The abandonment's time in milliseconds, as for a restore | Taken. |

The rule rests on one invariant: no epoch is ahead of the clock. Each loss then begins above all earlier ones with no memory of them, and a restore's era is its time.

**The wrong guess.** This had been ruled out because the floor is also the era, and because so large an epoch reads as a restore. But the abandonment's row can have a floor of its own.
And only one place judged by size: the search for a restore from before format 4, which recorded none. A journal's first cut has its era, and so rules such a restore out.

**A clock that is behind.** If it shows less than an earlier floor, the new floor is that one plus 2,000. An abandonment takes more milliseconds than that, so this never gains on the clock.
Adding the length of the loss would: a survivor that has applied nothing since a restore measures that from the backup.

**Cost.** An entry's epoch takes six bytes after an abandonment, and not two to four. Epochs can still fall if the clock is behind an earlier loss's, and either a subject
has begun 2,000 epochs since or [no server has a record](bugs/a-clock-that-went-back-lowered-epochs.md) of that loss.

**Checks.** Two seeded tests, both named `TestEpochsRiseAndStayBehindTheClockThroughAnyLosses`, assert both halves over random sequences of losses.
The one in `shard` keeps any prefix of a history. The one in `backup` runs whole sites through restores of any earlier backup, empty shards and lost steps. Both failed under the skips.
