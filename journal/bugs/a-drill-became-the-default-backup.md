# A drill's backup became the default

**Found** by a model's reading of the code, and then shown on real processes. A site had only single backups. A drill was restored from the newest, and ran `backup take --to-archive`.
A later restore took the drill's backup with no question. It had the practice steps, and gave a time of loss after the real one.

**Cause.** A site that was restored after every other's last backup counted as their heir. A drill is one, unless the live site has made a backup since.

**Fix.** Only a site with a continuous backup counts as an heir, and the manual gives a drill none. Otherwise the restore asks for a name.
That still passed a drill which ran a continuous backup against the manual, beside a live site that ran none. So the last backup of another site must be a continuous one too: only the end of that is a sign that its site had stopped.

**Cost.** A restored site that takes only single backups needs `--backup` until the earlier site's are deleted. So does one whose earlier site's last backup was a single one.

**Limit.** A drill that runs a continuous backup still passes if the live site's had stopped before the drill, and it has made no backup since. The archive then holds just what a real restore leaves. [A later fix](a-drill-closed-the-live-sites-keys.md) ended that.

**Tests.** `backup.TestADrillsSingleBackupIsNotTakenForTheSites`, `backup.TestADrillsContinuousBackupIsNotTakenForThatOfASiteThatRunsNone`.
