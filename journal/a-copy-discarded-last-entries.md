# A copy discarded the last copy of entries

**Found** by a reading of the code, and shown by a model on real processes. A server held a segment's first ten entries, and was off while the rest were saved and sealed. The file was then lost on both others.
The server took a copy of the shard, and its ten entries went with its old tape.

**Cause.** If it could neither fetch nor remake the whole segment, it only warned.

**Fix.** It writes what it has as a segment of its own, `NAME.remnant`, before the copy is installed. That goes only when the whole segment arrives. A copy now also fails if either file cannot be written.

**Cost.** Up to one segment's room, until then. If the whole is read from the archive and never comes to this server, the remnant stays.

**Test.** `store.TestACopyKeepsWhatAReplicaHadOfASegmentThatIsLost`, which failed without the fix.

**Not done.** No read uses a remnant, so the journal is still `unavailable` there. No logged hash vouches for it, and after a forced recovery a returning server's entries may be of the history
that was given up: serving them could be a wrong answer. Entries that were only in this server's log, and that it did not know to be saved, are not in it either.
