# A drill's backup became the default

**Found** by a model's reading of the code, and then shown on real processes. A site had only single backups. A drill was restored from the newest, and ran `backup take --to-archive`.
A later restore took the drill's backup with no question. It had the practice steps, and gave a time of loss after the real one.

**Cause.** A site that was restored after every other's last backup counted as their heir. A drill is one, unless the live site has made a backup since.

**Fix.** Only a site with a continuous backup counts as an heir, and the manual gives a drill none. Otherwise the restore asks for a name.

**Cost.** A restored site that takes only single backups needs `--backup` until the earlier site's are deleted.

**Limit.** A drill that runs a continuous backup against the manual, beside a live site that runs none, looks just like a real restore.

**Test.** `backup.TestADrillsSingleBackupIsNotTakenForTheSites`.
