# Bytes from another file passed for a segment's own

**Found by** a model's test runs on real processes.

**How it showed.** With two segments swapped on a running leader, a retry got its neighbour's receipt. With another site's digests in the place of its own, a leader granted used keys again, and their actions ran twice.

**Cause.** The log's hash vouches for a whole file, and reads take a few pages. Those had only checksums of their own content, and labels that another history's file has too.

**Fix.** Every read of a server's copy, for itself or for another server, is checked against sums of 4 KiB pages, which are made from a file that matched its hash. They lie in `store/sums/`, and are not flushed.
A page that differs from its sum has the whole file checked, which either condemns the copy or makes the sums again. So no format changes, and old files are covered too.

The archive had no such sums at first. Digests are read from it only whole. A file of keys that lacks a row which the digests promise counts as damaged. Its entries get [the chain's check](a-feed-served-a-broken-entry.md).

**Other designs, not built.** A site and a cut in each label would leave all existing files unguarded. Sums in memory alone would have a restarted server read each old segment whole for one entry.

**Cost.** A thousandth of the segments' room, one more small file to open with each, and one whole read of a segment that has no sums yet, as after an upgrade. None was timed.
Claims wait for a repair while only the archive has the digests.

**The archive, later.** An object that was replaced by another with the same layout still passed. Now a server keeps the sums of the copies that it drops, in up to 32 MiB of memory, and checks each part that it reads from the archive.
Without them it reads the whole object once. That read outlasts its caller, so a retry gets further on a slow archive.
This is the design that was turned down above, at its price: after a restart, one old entry costs its whole segment and indexes. A damaged object then gives none of its parts. It was not timed.
Sums beside each object would leave the existing ones unguarded, and were not built.

A model's test run then timed it. After a restart, the export of one small journal fetched 470 MiB in place of 212 KiB, and failed twice on a link of 50 Mbit/s.
So up to 32 MiB of those sums now stay on the disk. Older objects, and those that version 5 or another server dropped, still cost a whole read.

**Tests.** `segment.TestAnotherSegmentsBlockIsNeverRead` and `segment.TestAnotherHistorysFilesFreeNoKey` failed with the checks taken out. `segment.TestWrongSumsAreMadeAgainAndGoWithTheirSegment`.
`segment.TestAnArchivedObjectThatWasSwappedForItsLikeIsNotRead` failed before. `segment.TestAnArchivedObjectIsReadWholeAtMostOnce`.
