# A tractor's start in an archive outage stopped its shard

**Found** by a model's test run on real processes. Every request to other subjects was `UNKNOWN` until the archive returned.

**Cause.** The tractor noted its progress only with a later record, so it uploaded saved steps again. Judging those needs their hashes. With none, the leader gave no result, and all of that server's commands to the shard waited behind it.

**Fix.** An upload or snapshot that cannot be supplied is refused, unlisted, so the tractor keeps it. The entries are fetched apart from the command and kept for its repeat. A command waits 250 ms for them, and not at all once a fetch was slow. A tractor notes its progress when a backlog has gone, or 10 s after a single step.

**Cost.** One more flush on a tractor after each burst of steps.

**Left.** A host's repeated step that asks for a lease still gets no result, since it may be saved. Its entry must have been passed by a snapshot and dropped between two sends, and only that host's commands wait.

**Tests.** `edge.TestAnUploadThatNeedsTheArchiveHoldsUpOnlyItsTractor`, `edge.TestATractorThatHasSyncedStartsWithNoArchive`.
