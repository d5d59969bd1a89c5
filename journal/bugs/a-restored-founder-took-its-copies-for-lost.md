# A restored founder that was killed in its first start took its copies for lost

**Found** by a model's test run on real processes. The founder was killed just after it gave the site its id, and was started alone once more. With all servers up, every shard then waited for an abandonment.

**Cause.** The second run wrote nothing to the seeded logs, but marked the disk as used. To the third, a used disk with no log had lost it.

**Fix.** A seeded replica writes its log's state when it starts on an unused disk, as a founder's does.

**Cost.** One record for each group, in that run only.

**Test.** `backup.TestARestoredServerMayLosePowerAsItFirstStarts`, which now also restarts the founder alone.
