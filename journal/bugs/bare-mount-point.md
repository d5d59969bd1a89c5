# History went into a bare mount point, and was then dropped

**Found** by a model's test run on real processes. With the share unmounted, 8 MiB went into the empty folder and all three servers dropped their copies. With it back, the journal could not be read.

**Cause.** Any folder at the path counted as the archive. So did one that was made again when the root went away just as an upload needed a subfolder.

**Fix.** The first shard's leader puts a mark in the archive once in a site's life, and its log records that. A write counts only if the mark is there afterwards, and a drop only if it is there before and after the read. An object is missing, or a listing empty, only in a marked store.

**Cost.** One more small read for each write and check. An operator must mark a new, empty archive by hand.

**What failed.** At first a call waited for the log to record the mark. With full disks that entry never came, and nothing could be dropped.

**The first start.** Nothing in an empty folder tells a bare mount point from a new archive, but the machine may know. A folder takes no first write while `/etc/fstab` lists a mount point at or above it that is not mounted.
Two other rules were set aside, since they refuse archives that follow the manual: that an operator makes every mark, and that the folder is on another device than its parent or the data.

**The confirmation.** A share that is mounted by hand, by a systemd unit or outside a container is not listed, so a site that first started without it still marked the bare folder, and dropped its history there.
Now a mark that the site makes in a folder says that it is doubtful. Until an operator makes `archive.confirmed` in that folder, segments and backups go there, but no copy is dropped, and a repaired server fetches all.
A bucket, a folder that has the site's segments from before an upgrade or a restore, and a mark that an operator made need no confirmation.
At first that let a restore from a file vouch for a bare folder by its own uploads. It now leaves a doubtful mark in a folder that had no segments, and a site inherits any such mark.

That costs each new site with a folder and `local_history_mib` one step, without which its disks grow past the limit and its status warns. The same goes for an upgraded site that had archived no segment yet.
Network file systems could be spared, but a sound folder on a local disk looks just like a bare mount point.
Hard links from the data folder would keep the dropped segments at no cost in room, but only within one file system, and would keep that room after the archive has moved.

**Left.** Writes under way at an unmount may leave stray objects, which count for nothing.

**Tests.** `archiver.TestASiteThatIsRestoredFromAFileOntoABareMountPointKeepsItsHistory`, `archiver.TestASiteThatFirstStartsOnABareMountPointDropsNothing`, `archiver.TestHistoryIsDroppedOnceANewFolderIsConfirmed`, `archiver.TestNothingIsDroppedForAnEmptyFolderInTheArchivesPlace`, `archiver.TestARestoredSiteMarksOnlyTheStoreThatHasItsHistory`, `archiver.TestAnOperatorCanMarkANewArchive`, `archive.TestNothingIsWrittenToAMountPointThatIsListedAndNotMounted`.
