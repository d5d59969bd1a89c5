# A quiet shard never expired between restarts

**Found** when a test's history was not due after a restart, though it had been just before. The status named no hold.

**Causes.** Two waits began again at each start.

- A shard's clock is saved with its batches, and an idle one has none. Its next leader counted from its last step, so it needed a whole period with no restart.
- Entries wait a sixteenth of the period for a seal, by their server's uptime. That is 45 hours of 30 days, so with a daily deploy a shard sealed nothing until it had 8 MiB.

**Fix.** While a shard has segments left, its leader saves the clock if no batch has for a minute. What a server finds unsealed as it starts waits a sixteenth as long.
Dating unsealed entries by their own times was not taken, since no monotonic clock vouches for those.

**Cost.** With a period, an idle shard writes one small batch a minute, and a restart may add a small segment to each shard.

**Tests.** `expiry.TestAQuietShardExpiresThoughItsServersRestartOften` and `expiry.TestAQuietShardSealsThoughItsServersRestartOften`.
