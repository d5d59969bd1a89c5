# A tractor's start in an archive outage stopped its shard

**Found** by a model's test run on real processes. Every request to other subjects was `UNKNOWN` until the archive returned.

**Cause.** The tractor noted its progress only with a later record, so it uploaded saved steps again. Judging those needs their hashes. With none, the leader gave no result, and all of that server's commands to the shard waited behind it.

**Fix.** An upload or snapshot that cannot be supplied is refused, unlisted, so the tractor keeps it. The entries are fetched apart from the command and kept for its repeat. A command waits 250 ms for them, and not at all once a fetch was slow. A tractor notes its progress when a backlog has gone, or 10 s after a single step.

**Cost.** One more flush on a tractor after each burst of steps.

**A host's repeated step** got no result either, since it may be saved, and that host's other commands waited. It is now refused as `unknown`. The host tells its caller so and loads the subject again.
Any other refusal would not do: a test showed the host running a request with no id a second time. That takes a snapshot, a seal and a drop between two sends, and was not shown on real processes.

**Tests.** `replica.TestARepeatedStepWhoseEntryCannotBeReadGetsAResult`, `host.TestAStepThatItsShardCannotJudgeIsNeitherRefusedNorRunAgain`, `edge.TestAnUploadThatNeedsTheArchiveHoldsUpOnlyItsTractor`, `edge.TestATractorThatHasSyncedStartsWithNoArchive`.
