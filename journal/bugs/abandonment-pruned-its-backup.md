# The continuous backup pruned the only copy of abandoned steps

**Found by** a model's reading of the code, and then shown in a test and on real processes.

**How it showed.** After `server abandon --yes`, the backup went on from the older state. Within 30 s it had deleted the cuts that held the steps which were given up.

**Cause.** Pruning took each cut to hold all that the one before it does.

**Fix.** Before it deletes a cut, pruning compares its shards' marks with the next one's, and keeps it if a shard was forced on between them. It stays until `backup delete`.
This goes by the archive alone, so it does not matter which server keeps the backup, or whether that restarts. Terms alone would not do: the recovery of one emptied replica skips terms too, and loses nothing.

**Cost.** Pruning reads the cuts that it deletes, about ten small objects in 30 s. Each abandonment keeps one copy of the live state in the archive.

**Test.** `backup.TestTheLastCutBeforeAnAbandonmentIsKept`.
