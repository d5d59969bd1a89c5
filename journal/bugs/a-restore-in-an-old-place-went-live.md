# A restore in the place of its backup went live unasked

**Found by** a model's reading of the code, and then shown on real processes. No release had the guard for drills.

**How it showed.** A server took a backup, and was later removed. A drill on its machine, with its address and no `--replace`, called the crane while the live site ran. By the code, so would one in a second container with the same host name and loopback addresses.

**Cause.** [The guard](a-drill-closed-the-live-sites-keys.md) spared a restore with the boot, host name and address of the backup's taker, since two sites cannot share those. But a site can leave them, and containers can repeat them.

**Fix.** The exception is gone, and the backup's hash of its place with it. Only `--replace` makes a real site, as the changelog and the runbook said already.

**Not built.** Sparing only a site that is wholly on loopback, in one network namespace, whose addresses the founders all take. Such a site too can have moved to other ports since.

**Cost.** A script that restores a trial site in place needs the flag too. Without it, calls and messages wait, and `restore` and the status say why.

**Test.** `backup.TestARestoreInTheEarlierSitesVeryPlaceIsADrillToo` failed without the fix. It replaces `TestARestoreInTheEarlierSitesVeryPlaceIsNoDrill`, which demanded the exception. The tests of real processes now give the flag.
