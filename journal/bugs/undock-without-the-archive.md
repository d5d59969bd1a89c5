# A tractor could not take its subject up without the archive

**Found** by a model's test run on real processes. After an undock the subject ran nowhere. With a sound but slow store the undock took 60 s.

**Cause.** The subject comes with the last day's request ids, which are read from the journal. One unreadable entry failed it all.

**Fix.** What cannot be read in 250 ms is left for the tractor to learn later. Those later reads go in strides that start at one entry, so that a slow archive makes progress. One that makes none is refused, so that the tractor pauses.

**Without the journal.** Until it had learnt them, the tractor refused new ids offline, and for good if a segment was lost. The shard's own rows have every id, so an unreadable stretch is now learnt from those.
A lane's row names only its newest subject, so the tractor gets a fingerprint of every lane of the shard. Those rows were never scanned, and the store left the newest out of a scan: the test of the tractor passed
all the same, and only the shard's strict tables showed it. A scan within one table now sees them all.

**Large entries.** A reading found that the limit of 8 MiB for an answer was checked only between strides, and a stride could be 512 entries of 1 MiB. It now ends the stride.

**Not a bug.** A reading suspected that paging the lanes by count skips some when the table changes. No row leaves a generation until all of it goes, and a lane that moves on is copied, so a change can only cause a repeat.
`shard.TestTheRowsSkipNoLaneThoughTheTableChangesBetweenPages` passed unchanged, and guards that.

**Cost.** That fallback sorts the shard's newest request rows once. With over a million lanes in a shard, or a tractor before version 4, it is not used.

**Tests.** `edge.TestATractorTakesItsSubjectUpWithNoArchiveAndRepeatsNoRequest`, `edge.TestATractorWorksOfflineThoughItsSubjectsOldEntriesCannotBeRead`, `shard.TestTheRowsGiveEveryIDThatTheJournalWould`, `shard.TestOneAnswerOfIDsReadsFewLargeEntries`.
