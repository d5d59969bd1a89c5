# Copied folders

**Problem.** On a site of three, two servers save a step while the third is down, and both disks are put back as they were. Every byte is what a power cut would have left, so the site went on and used the position again.
No rule about bytes can help. But the likeliest cause is a file backup, and a copied file has another birth time.

**Design.** The folder notes the birth time of the log's `reach` file. If that differs at a start, the replicas and witnesses say that they are emptied, until they have caught up. The restart rule already stops a shard whose quorum is emptied.
They keep their logs and stores, so an abandonment goes on from them.

| What to watch | Catches | Why not |
| --- | --- | --- |
| The lock file or the folder | A folder that is deleted and copied | `rsync` leaves unchanged files alone. |
| Inode numbers | | ext4 gives a deleted file's number to the next, and some file systems number anew at each mount. They serve only where there is no birth time. |
| The time of the inode's last change | A copy over the same files too | `chown -R`, which Kubernetes runs at each mount, would stop the site at its next power cut. |
| **The birth of a file that each flush changes and each start makes anew** | All but a copy that is made and written back in place within one run | Chosen |

Two false alarms had to be ruled out, since three at once stop a site. A crash between making the file and noting it would be one, so the note is deleted first, and a folder without one counts as no copy.
Version 6 makes the file anew and knows of no note, so none is written until the upgrade is finished. That also lets the disks of earlier releases open wherever they are unpacked.

I first meant to store "emptied" in the log, as for a lost one. But then an operator who has moved a whole site, and learns of this from the status, could only abandon. Kept in memory, it ends when the note is deleted.

**Cost.** One more flush of the folder at a start. Whoever copies a whole site deletes one file on each server.

**Images.** Those show nothing, but the continuous backup may have come further. Each new keeper of it now asks the shards how far they are, after it has loaded the last point, and halts the site if one is behind that.
It compares counts of steps. Indexes of the log, which I tried first, are soon made up by elections and comparisons. It does not hold up the start, since a site must come back while its archive is down. So the site saves for a moment before it halts, and one that has already made up the gap is not noticed.
The halt leaves a mark on each disk ([at first in the archive](bugs/old-disks-passed-the-backups-check.md)), or an operator who has chosen the old disks could never start them: `backup.TestASiteWhoseDisksAreBehindItsContinuousBackupHalts`.
Another site may also know of later steps, by the messages that it has had. [Timelines](timelines.md) later added that check, and closed the gaps in this one.

**Left.** Images of a site with no continuous backup. `node.TestASiteOfThreeTakesTwoOldImagesForAPowerCut` demands that such a site goes on, keeps all that the images have, and refuses a cursor from the lost step.
