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

## Entries that only the log had

A remnant had only what the replica had applied. A step that it had flushed, without hearing that it was saved, went with its log.
Nothing that the others kept said whether a later leader had replaced that entry, so to serve it could have shown a step that was never saved.

**Fix.** Each log now remembers where its last 256 trimmed terms ended, and a leader sends that with its offer of a copy. An entry is committed if a later one of its term is.
The replica applies all such entries before it takes the copy, so they are in the remnant. The list is at the end of a record and of the offer, where version 5 stops reading, so it needs no new format.
The first idea was to keep it in the shard's state, which would have.

**Cost.** A few bytes for each term in every state record, and the time to apply those entries. A leader of version 5 sends no list, and nor is there one for what version 5 trimmed.

**Tests.** `node.TestACopyKeepsAnEntryThatOnlyItsLogHas`, `multiraft.TestBeforeACopyAReplicaAppliesItsEntriesThatWereCommittedAndNoOthers`.
