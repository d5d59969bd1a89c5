# Who has a tractor's subject after a restore

- **Found by** a model's test runs on real processes, the second on the first fix.
- **How it showed.** A tractor was docked in the backup, and had undocked since. After the restore a server kept its subject for good, and nothing said so.
- **Cause.** A subject is given back unless an operator last put it on a server, and the backup had only the dock.
- **What failed.** The tractor first said only that a restore had ended its chain, which overrode any pin that had ended. So one that had not heard of a takeover took its subject back, 6 times of 6. Whether it had heard was kept only in memory.
- **Fix.** The shard stores with each pin the last epoch that could have begun, which after a restore is above all of the earlier site's. The tractor names its last epoch that was saved, and has the subject back only if that is later. Epochs that it began offline do not count. A denial says which history the site has, so the record of the loss says for good whether a restore caused it.
- **Cost.** A takeover after the backup, of which the tractor never heard, is lost with the rest. A tractor of version 3 or earlier still needs an undock.
- **Tests.** `edge.TestATractorThatUndockedAfterTheBackupGetsItsSubjectBack`, `edge.TestARestoreUndoesNoTakeover`.
