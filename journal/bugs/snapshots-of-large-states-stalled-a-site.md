# Snapshots of large states stalled a site

- **Found by** a model's test run on real processes.
- **How it showed.** 900 subjects of 1 MiB began together, and took small steps. A minute later, with no fault, other subjects waited 5 to 9 s. A failover at that moment took tens of seconds.
- **Cause.** A tail was weighed against the last snapshot, and at first there is none. So 10 KiB of steps brought 1 MiB for every subject at once, and all of it queued ahead of callers' steps.
- **Fix.** A tail must also outweigh the measured state. While 1 MiB of snapshots is on its way to a shard, or 4 MiB from a host, others are put off to their subjects' next steps. A very long tail heeds only its shard's bound, so that a stuck shard cannot stop another's snapshots.
- **Cost.** A load replays more: up to the state's size in entries, or 20,000 of them. A state that grows as fast as its journal is snapshotted only at that count.
- **Test.** `host.TestASlowSubjectTakesNoSnapshotThatOutweighsItsTail`, `host.TestSnapshotsThatFallDueTogetherGoAFewAtATime`. `host.TestSnapshotsComeByBytesAndCostNoMoreThanTheJournal` expected four snapshots of 1 MiB for a journal of 4 MB, against its own name, and now expects three.

On real processes the same load now gives waits of 0.08 s. With steps so large that 600 snapshots of 1 MiB do fall due together, others waited 1.3 s.
