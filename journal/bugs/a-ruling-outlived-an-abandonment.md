# A ruling from before an abandonment cancelled work that was done

**Found by** a model's reading of the code, and shown by a model on real processes.

**How it showed.** A dry run was saved while a commitment was in doubt. It was then fulfilled, on two servers that were lost and abandoned. The doubt came back, and the file, which had been refused, cancelled it for good.

**Cause.** As [after a restore](a-ruling-outlived-a-restore.md), positions go back. So a release's position shows neither what the lost steps did, nor whether a new release has taken its place.

**Fix.** The shard's leader adds its count of forced recoveries to each commitment in doubt that it shows. A saved file and the console name it, and cannot cancel once it has risen.

**Not taken.** Demanding the count, as with `echo_ms`, would burden every later ruling in that shard, since an abandonment marks no commitments. So a ruling that names none is taken as made now.

**Cost.** A column in saved files. After an abandonment their dry runs must be made again.

**Tests.** `node.TestAFindingFromBeforeAnAbandonmentCancelsNothing`, `cli.TestASavedPlanCancelsNothingAfterAnAbandonment`.
