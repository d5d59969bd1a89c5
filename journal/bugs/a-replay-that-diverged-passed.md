# A restore whose replay diverged reported no error

**Found** by a model's test run, which left no script. A backup whose log was changed, with sound checksums, shows it: `verify` and `restore` exited 0, with "every hash chain whole", though saved steps were gone.
The change stands in for a bug or a fault of memory. No backup that a site made has been seen to diverge.

**Cause.** A restore replays each shard's log on a copy, and checked only that it ended at the cut's index. A step that the replay rejects leaves a shorter chain, which is whole.
All the new replicas are copies of that one, so no later comparison finds it.

**Fix.** A cut has each shard's trail as of its index, and a replay compares its own. `verify` and `restore` name the shards that differ, and exit 1.
Every restore that a test makes through `nodetest` now checks this too.

**Cost.** Ten bytes for each shard in a cut.

**Not built.** Refusing the restore would leave a site with nothing if every backup diverges, so the folder is kept. The trail is a sum, and cannot say which steps differ or mend them.

**Test.** `backup.TestARestoreNamesTheShardsThatItReplayedOtherwiseThanTheSite`.
