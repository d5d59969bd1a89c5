# A lost segment kept all later history on the disks

**Found by** a model's reading of [an earlier fix](backups-past-a-lost-segment.md), and shown by a test in memory. Real processes did not run it.

**Cause.** The log counts only an unbroken run of archived segments, and a server keeps the tails of each segment in turn before it drops a later one. A lost segment stopped both, so the disks filled.

**Fix.** Once every holder and the archive say that they have no copy, the log counts the segment, and it is treated as any object that the archive has lost. The status names it, and a copy that turns up mends it.
The separate count for backups is gone. A server passes over a lost segment's tails, unless its tape still has all of those entries. That answers the earlier objection to this design.

By reading, a server deleted its damaged copy of a dropped segment on the log's word alone. It now reads the archive's copy first.

**Cost.** If a lost segment is put back, its tails are not kept on the site. A subject that last wrote there needs the archive until its next snapshot.

**Test.** `archiver.TestHistoryIsDroppedPastASegmentThatWasLostBeforeItsUpload` was expected to fail. It now also restarts the site, and puts the segment back.
