# A takeover missed a tractor that died just after it docked

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor docked with a call under way, and died. `takeover --stopped` exited 0, but the commitment stayed open and unchecked until the lease lapsed.
- **Cause.** A takeover put in doubt only the holder's releases, and the holder was a server by then.
- **Fix.** It also covers each tractor's run that still owes a report, if the shard's leader does not hear that run. The barrier bears the epoch of the release, not the server's, so `--epoch` judges it rightly.
- **Not done.** Covering every such run was suggested. But `--stopped` may be meant for the server, and a check could then close the key of a live call. A run that is heard is left to report, and `--stopped` is refused.
- **Cost.** One more read for a takeover. If a docked tractor with a call under way is only out of reach, a plain takeover holds the subject's actions until it reports, its lease ends or an operator vouches for it.
- **Tests.** `edge.TestAnOperatorCanVouchForATractorThatDiedAfterItDocked`, `shard.TestATakeoverCoversATractorThatDockedWithAnActionUnderWay`.
