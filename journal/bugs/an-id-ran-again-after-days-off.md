# An id ran again after its tractor had been off for days

**Found** by [a model's check of the tractor](../tractor-check.md). The promise was narrowed then, and the bug left.
After 49 hours off, a retry of a request that had left the tractor's memory ran again.

**Cause.** A mark only says that a request may have run, since it stays when its step is rejected. So the tractor asks the site, whose day had run on.
A reading of the code found a second way. After a takeover the tractor forwards a retry, even of an id in its memory, and the site ran it.

**Fix.** If the site does not know an id that the tractor has a mark or a result for, its shard searches the journal. That walk already counts a gap as one minute at most, so it reaches past time off.
Retries on board, forwarded retries and lookups all go that way, and get the first result. It needs no format. A server of version 5 lists the ids instead, and the retry is then `superseded`.

Marks that are exact were weighed, and not built. Each rejection, spared failure and restore would have had to rewrite their files.

**Cost.** A retry of a marked request that was rejected, or lost in a restore, reads up to a day of its subject's journal. It is `unavailable` while that needs an archive that is away.
A forwarded retry of a known id takes one more round trip.

**Tests.** `edge.TestAnIDThatHasLeftTheMemoryOutlastsDaysWithTheTractorOff`, `edge.TestAnIDOutlastsDaysOffThoughItsSubjectWasTakenOver`.
