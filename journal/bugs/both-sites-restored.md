# With both sites restored, a waiting message ran its action again

- **Found by** a model's test run on real processes.
- **How it showed.** A message waited in its sender's backup, and was then delivered and acted on. Both sites were restored, and the receiver took it for new work.
- **Cause.** The restored sender stamped it as first setting out in the receiver's new era.
- **Fix.** A restore takes every waiting message for another site to have set out, in the last era that the backup knew of that site. A receiver that is still in that era handles it as before.
- **Cost.** If the backup did not know of the receiver's latest restore, the message is an echo needlessly.
- **Test.** `backup.TestAMessageThatWaitedInABackupStartsNothingTwiceIfBothSitesAreRestored`.
