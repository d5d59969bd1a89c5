# History went into a bare mount point, and was then dropped

**Found** by a model's test run on real processes. With the share unmounted, 8 MiB went into the empty folder and all three servers dropped their copies. With it back, the journal could not be read.

**Cause.** Any folder at the path counted as the archive. So did one that was made again when the root went away just as an upload needed a subfolder.

**Fix.** The first shard's leader puts a mark in the archive once in a site's life, and its log records that. A write counts only if the mark is there afterwards, and a drop only if it is there before and after the read. An object is missing, or a listing empty, only in a marked store.

**Cost.** One more small read for each write and check. An operator must mark a new, empty archive by hand.

**What failed.** At first a call waited for the log to record the mark. With full disks that entry never came, and nothing could be dropped.

**The first start.** Nothing in an empty folder tells a bare mount point from a new archive, but the machine may know. A folder takes no first write while `/etc/fstab` lists a mount point at or above it that is not mounted.
Two other rules were set aside, since they refuse archives that follow the manual: that an operator makes every mark, and that the folder is on another device than its parent or the data.

**Left.** A share that is mounted by hand, by a systemd unit or outside a container is not listed, so a site that first starts without it marks the bare folder. On several machines only the one that made the mark drops anything. The status fails as soon as the share is mounted over it. Writes under way at an unmount may leave stray objects, which count for nothing.

A second look found one complete fix, and did not build it: drop nothing until an operator has confirmed the folder. The released manual says to name a folder inside the mount, which is absent while that is unmounted, so a site that follows it cannot meet this fault.
Each such new site with `local_history_mib` would stop keeping its limit until it was confirmed, and gain nothing. Network file systems could be spared, but a sound folder on a local disk looks just like a bare mount point.
Hard links from the data folder would keep the dropped segments at no cost in room, but only within one file system, and would keep that room after the archive has moved. The manual had lost that advice, and has it again.

**Tests.** `archiver.TestNothingIsDroppedForAnEmptyFolderInTheArchivesPlace`, `archiver.TestARestoredSiteMarksOnlyTheStoreThatHasItsHistory`, `archiver.TestAnOperatorCanMarkANewArchive`, `archive.TestNothingIsWrittenToAMountPointThatIsListedAndNotMounted`.
