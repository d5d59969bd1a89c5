# A restore left an undocked tractor without its subject

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor was docked in the backup, and had undocked since. After the restore a server kept its subject for good, and nothing said so.
- **Cause.** A subject is given back unless an operator last put it on a server, and the backup had only the dock.
- **Fix.** The tractor says when a restore ended its chain, and is then given its subject back unless that is pinned.
- **Cost.** A tractor that was taken over, and rebooted around the restore, is given its subject back too. One of version 3 or earlier still needs an undock.
- **Test.** `edge.TestATractorThatUndockedAfterTheBackupGetsItsSubjectBack`.
