# After a restore, an old discard gave up a new message

- **Found by** a model's test run on real processes.
- **How it showed.** A message was parked after the backup, and listed. After the restore another was parked under the same id, and a discard of the first gave it up.
- **Cause.** A parked item's id is its inbox sequence, which a restore takes back.
- **Fix.** Sequences leap at a restore too, by its time, so two restores of one backup differ. That is on the scale of [a forced recovery's leap](an-abandoned-items-step-took-a-new-one.md), so either can follow the other.
- **Cost.** A restored site's ids have 19 digits.
- **Test.** `backup.TestNoRestoreUsesAnInboxSequenceAgain`.

## The first fix lost a message

- **Found by** a model's test run on real processes. On a restored site, a tractor's step from before an abandonment took a new message, which never ran.
- **Cause.** The restore's scale was 7% too steep, so its leap was years ahead of every forced recovery's. The test compared no two items from after the restore.
- **Fix.** The scales are now equal. The first forced recovery after a restore also leaps if its clock is behind the restore's.
- **Limit.** A second one leapt only by a few sequences until the clock had passed the restore's time. That took [another fix](a-second-abandonment-behind-a-restore.md).
- **Test.** `shard.TestRestoresAndAbandonmentsEachLeapPastTheOthersSequences`.
