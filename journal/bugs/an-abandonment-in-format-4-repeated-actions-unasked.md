# An abandonment in format 4 repeated actions unasked

**Found** by a model's test run on real processes. On a site that had not finished its upgrade from version 4, `server abandon --yes` had the crane lift twice under one key. The command only warned of that, as it went ahead.

**Cause.** Format 4 has no way to mark pending work, and its verdicts cannot change while version 4 may read the log.

**Fix.** The server refuses such an abandonment, names the risk and the safe ways out, and goes on only with `--may-repeat`. `--nothing-lost` does not stand in for it, since format 4 does not check that word. A site at format 5 marks its work, finished or not.

Having the abandonment finish the upgrade was weighed on paper. Requests that were queued in format 4 bear no date, and clients of such a site are told of no abandonment, so retries would still run again while the command said that they could not.

**Cost.** One more flag, on those sites only. With it the repeat remains.

**Tests.** `backup.TestASiteThatCannotPutPendingWorkInDoubtAbandonsNothingUnasked`. `TestPendingWorkGoesOnIfNothingWasLostOrTheUpgradeIsNotFinished` took the repeat for right.
It is now `TestPendingWorkGoesOnOnlyIfNothingWasLostOrRepeatsAreAccepted`, with the same cases, and gives the flag. So does the operator of the seeded days.
