# A clock that went back lowered epochs

**Found** by a reading of the code. If a shard went on empty twice, with the wall clock set back in between, its epochs fell.

**Cause.** [Epochs go on from the time of a loss](../epochs-after-a-loss.md), and at least 2,000 above the shard's last floor. An empty shard has lost that floor. The servers' list of abandonments had it, but added only 1.

**Fix.** While the clock is behind the last abandonment or restore that any server knows of, the list adds the same 2,000.

**Cost.** None while clocks are right.

**Tests.** `backup.TestEpochsRiseThroughTwoAbandonmentsThoughTheClockWentBack`, which failed without the fix.

## Where no server outlives both losses

**Two restores.** A running site now records the time of its last loss in its archive, and beside each data folder. A restore whose clock is behind either goes on from a minute after it.
The times of backups would be a later bound, but one wrong clock among them would put the era far ahead. Until the clock reaches the era, requests that callers date by their clocks are `superseded`.

**Two abandonments that know nothing of each other** are alike on disk but for their times. So a stored survivor whose clock had been ahead halted the site that was in use.
Now a side that has had no leader since it started yields to one that has, whatever the times. Halting both was weighed and not built: any stale server could stop the live site.
The first form took a server of version 5 for one in use, so both sides halted, as a model's run on real processes showed. Against that version the times decide: `topology.TestTheClocksDecideAgainstASurvivorOfVersionFive`.

**Tests.** `backup.TestARecordOfTheLastRestoreOutranksAClockThatWentBack`, `node.TestAStoredSurvivorStopsNoSiteInUseThoughItsClockWasAhead`.

**What is left.**

- With no record, nothing can order two restores. The floor is then a function of the file and the clock, and the two may come in either order.
  The other site's refusal now names the era that it knows, and `restore --above-era` goes on above that. To raise it unasked would let a site that was really replaced win.
  A command on the running site was not built: the era is in the map, in each shard's row of the restore and in each client, and only a restore sets them all at once. The price is a stop, and doubts about pending work.
  `backup.TestMessagesWaitAfterTwoRestoresThatTheClockMisordersUntilTheEraIsRaised` has the whole way.
- If both sides of two abandonments have restarted, or neither has, the times decide. The side that halts gives both, and deletes nothing.
- With the clock behind, a subject may have begun more epochs since the last loss than the next one adds: 2,000 for an abandonment, and 60,000 for a restore.
