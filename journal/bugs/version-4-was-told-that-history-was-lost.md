# Version 4's `backup take` was told that a sound site had lost history

**Found** by a model's test run on real processes. Once a site had merged its digests of keys, a nightly job that still ran version 4 named lost segments, and exited 1.

**Cause.** A backup leaves out digests that larger ones replaced. It said so by the record for a lost segment, which only version 5 knows to ignore for digests.

**Fix.** A backup that begins in format 6 sends a segment of one byte in their place, with their name in a new field. `backup take` checks only a file's framing, so earlier versions pass it on.
Leaving the record out would not do, since they count the records by the cut.

**Left.** At format 5 the record stays as it was. Version 5 must be able to restore such a backup, and would refuse the stand-in.

**Cost.** Not measured.

**Test.** `backup.TestASoundSitesBackupMarksNothingAsLost`, which now also restores the file.
`backup.TestASoundSitesBackupMarksNothingAsLostAtFormatFive` shows what is left, and is expected to fail.
