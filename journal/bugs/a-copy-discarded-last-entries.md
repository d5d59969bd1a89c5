# A copy discarded the last copy of entries

**Found** by a reading of the code, and shown by a model on real processes. A server held a segment's first ten entries, and was off while the rest were saved and sealed. The file was then lost on both others.
The server took a copy of the shard, and its ten entries went with its old tape.

**Cause.** If it could neither fetch nor remake the whole segment, it only warned.

**Fix.** It writes what it has as a segment of its own, a remnant, before the copy is installed. That goes only when the whole segment arrives. A copy now also fails if either file cannot be written.

**Cost.** Up to one segment's room, until then. If the whole is read from the archive and never comes to this server, the remnant stays.

**Test.** `store.TestACopyKeepsWhatAReplicaHadOfASegmentThatIsLost`, which failed without the fix.

## Reading a remnant

No logged hash vouches for one, and after a forced recovery its entries may be of the history that was given up. But what a replica has applied is in every later copy from the same count of leaps.
So in that case the file's name records the logged segment's hash, and it is used only while the shard's list has that segment. A file of the whole range with another hash is a dispute, and is not used.

Servers announce their remnants, since the leader is seldom the one that lagged. A journal's read turns to them when the segment fails, and a feed takes them first. A page now ends before an entry that cannot be read,
where it used to be refused whole.

**Tests.** `store.TestWhatAReplicaKeptOfALostSegmentCanBeRead`, `store.TestARemnantFromBeforeAForcedRecoveryIsNotRead`, `node.TestALeaderReadsWhatAFollowerKeptOfALostSegment`.

A model's reading found that a seal leaps terms too, which made a sound remnant unreadable. The count now comes from the index, which only a forced recovery makes leap, [each to a stretch of its own](an-abandoned-survivor-came-back.md).
`store.TestARemnantFromBeforeASealIsRead`, `store.TestARemnantFromBetweenAForcedRecoveryAndASealIsRead`. The second was not run on real processes.

**Left.** Entries that were only in this server's log, and that it did not know to be saved, are not in a remnant.
Once the others have trimmed their logs and lost the segment, nothing that they keep says whether a later leader replaced those entries, so serving them could show a step that was never saved.
A record of each term's last entry in the shard's state would tell, and was not built. `node.TestACopyKeepsAnEntryThatOnlyItsLogHas` is expected to fail. It passes if the server first hears that the step is saved.
