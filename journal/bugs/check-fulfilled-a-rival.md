# After a restore, a check fulfilled the claim that never ran

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** Pairs of subjects claimed the same keys during a backup. The restored site gave some keys to the other of the pair, and a truthful check fulfilled it.
- **Cause.** A check says that a key was used, and that was taken for this commitment's call.
- **Fix.** A check does not fulfil a commitment with a chosen key that was pending in the backup, or that an echo opened. It can still cancel one of the first sort, by closing its key.
- **Cost.** Each of those that ran needs a ruling, or a tractor's report. A tractor of version 3 or earlier still believes the check.
- **Test.** `backup.TestACheckDoesNotFulfilAClaimWhoseRivalUsedTheKey`. `backup.TestPendingWorkIsHandledAgainAndStartsNothing` and `backup.TestAWaitingCommitmentIsPutInDoubt` asserted that a check fulfils such a commitment, and now assert that it does not.

The first fix marked only those that awaited their key in the backup. That missed a holder which the earlier site cancelled, so that another used its key.

A key that was first claimed after the backup can be claimed again, and that has no fix. The restored site has no record of it, and would have to doubt every new key for ever.
