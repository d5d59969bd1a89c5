# A silent archive vouched for an old disk

**Found by** a model's test run of [an earlier fix](the-systemd-unit-left-no-place-for-the-record-of-losses.md). No release had the guard.

**How it showed.** A site abandoned two servers, grew back and stopped. Its survivor started on an old disk, with no `DATA_DIR.last-loss`. The archive was a bare mount point, or had been away while the site grew. A second abandonment needed no `--old-disks`, and lost a step that three servers had saved.

**Cause.** Any listing of the archive without a record of growth counted as proof that there had been none.

**Fix.** Either record can refuse, and neither vouches alone. The file must hold the loss that the disk knows. So must the archive, if the site has one. Looking only for the archive's mark, or for that loss in it, would have missed the outage. Trusting the file alone would miss a whole machine that went back while the archive is away.

**Cost.** Survivors with the latest disks need the flag too, if the file is gone or the archive is away.

**Left.** Both records pass if both missed the growth: the whole machine went back, and the archive was away from before the growth until all stopped. Every byte is then as if the site had never grown. Only asking every restarted survivor for the flag would cover that, and it would then tell the operator nothing. That was [done later](an-old-machine-passed-for-the-latest.md).

**Test.** `node.TestNeitherRecordOfLossesVouchesForADiskWithoutTheOther`. All three cases failed without the fix.
