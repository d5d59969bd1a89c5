# A single backup pruned the last cut before an abandonment

**Found** by a model's test run on real processes. A single backup had its cut before an abandonment, and its last listing took 10 s. It then deleted the continuous backup's last cut from before the abandonment.

**Cause.** Each point was compared with the next that could be read, or else with the pruner's own progress. The keeper had pruned the later points meanwhile, and that progress was older than the abandonment.

**Fix.** A point goes only if a later one shows that no abandonment lies between them. One that is listed and cannot be found is not deleted either.

**Cost.** A point may stay until the next pruning.

**Test.** `backup.TestAPrunerFromBeforeAnAbandonmentKeepsTheLastCutBeforeIt`.
