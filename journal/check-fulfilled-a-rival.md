# After a restore, a check fulfilled the claim that never ran

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** Pairs of subjects claimed the same keys during a backup. The restored site gave some keys to the other of the pair, and a truthful check fulfilled it.
- **Cause.** A check says that a key was used, and that was taken for this commitment's call.
- **Fix.** A restore marks each commitment that awaits its key as `key_unsure`. A check does not fulfil one of those, nor one that an echo opens under a chosen key. That holds for a lone claim too, whose rival may have come after the backup.
- **Cost.** Each of those that ran needs a ruling. A tractor of version 3 or earlier still believes the check.
- **Test.** `backup.TestACheckDoesNotFulfilAClaimWhoseRivalUsedTheKey`. `backup.TestPendingWorkIsHandledAgainAndStartsNothing` asserted that one rival is fulfilled, and now asserts that neither is.

A check still fulfils a commitment that held its key in the backup. If the earlier site cancelled it unstarted and another then used the key, that is wrong. Closing that would put every chosen key that was pending before a person, and was not done.
