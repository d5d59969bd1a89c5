# An abandonment in format 4 repeated actions unasked

**Found** by a model's test run on real processes. On a site that had not finished its upgrade from version 4, `server abandon --yes` had the crane lift twice under one key. The command only warned of that, as it went ahead.

**Cause.** Format 4 has no way to mark pending work, and its verdicts cannot change while version 4 may read the log.

**Fix.** The server refuses such an abandonment, names the risk and the safe ways out, and goes on only with `--may-repeat`. `--nothing-lost` does not stand in for it, since format 4 does not check that word. A site at format 5 marks its work, finished or not.

Having the abandonment finish the upgrade was weighed on paper. Requests that were queued in format 4 bear no date, and clients of such a site are told of no abandonment, so retries would still run again while the command said that they could not.

**Cost.** One more flag, on those sites only. With it the repeat remains.

**Tests.** `backup.TestASiteThatCannotPutPendingWorkInDoubtAbandonsNothingUnasked`. `TestPendingWorkGoesOnIfNothingWasLostOrTheUpgradeIsNotFinished` took the repeat for right.
It is now `TestPendingWorkGoesOnOnlyIfNothingWasLostOrRepeatsAreAccepted`, with the same cases, and gives the flag. So does the operator of the seeded days.

## The abandonment finishes the upgrade

The flag left an operator no safe way on but a restore. So if every running program is of this version, the command closes the survivors' folders, and forces each shard into format 6. The map follows, as it does after a decision that was lost.
Three things that format 4 lacks had to be made up for:

| Gap | Answer |
| --- | --- |
| Its unproven batches were not cut, so their messages were dropped. | The flag on them names the abandonment's format. Those that version 5 flagged are judged as before. |
| Its parcels have no date, so one that lost steps took would be new work. | An undated parcel from the same site is an echo. From another site, so is one that comes within a minute. |
| Until the map has followed, a host tells no shard a retry's date. This was the objection above. | Such a retry is `unavailable` meanwhile. A host hears of that from the same presence that names the new leader. |

**Cost.** No server can go back afterwards, which the preview says. Format 4 does not record when its history ended, so the echo is of a day.

**Left.** With an older program still running, the command is refused and names it, and `--may-repeat` does as before. A site at format 5 is not finished for the operator, since it marks its work.

**Tests.** `backup.TestAnAbandonmentAtFormatFourFinishesTheUpgradeAndRepeatsNothing`, `backup.TestTheMessageOfAStepThatACutOffLeaderKeptIsNotDroppedAtFormatFour`, `shard.TestAMessageOfFormatFourIsAnEchoInAShardThatLostStepsOfThatFormat`.
The two tests above, and `backup.TestOnlyAnAbandonmentAfterTheFinishMakesEchoes`, now have a server that passes for version 4. Their assertions are unchanged.
`backup.TestAnAbandonmentBesideAnOlderProgramAtFormatFourRepeatsNothing` shows the repeat that is left, and is expected to fail.
