# A test's count of snapshots raced their pacing

**Found** by a run of the suite. `host.TestSnapshotsComeByBytesAndCostNoMoreThanTheJournal` counted two snapshots in place of three, in half of its runs.

**Cause.** It sent 40 steps without waiting. A snapshot is now put off while 1 MiB of them is on its way, so the count depended on how soon the last one landed.

**Fix.** The test lets each step and snapshot land before the next. Its steps and counts are the same, and the host is unchanged.
