# A tractor forgot which requests were queued

**Found** by a model's reading. The tractor's set of queued ids was emptied at 20,000, though 50,000 requests can be parked.

**How it showed.** In a test, and more narrowly than suspected: the shard [spares a true copy](queued-request-used-up.md) whatever the tractor knows.
Other content that failed on board under a forgotten id used the queued request up, as it does for an id that the tractor has never heard of.

**Cause.** The set kept ids that had left the inbox on another host, so it needed a bound, and the bound dropped the live ones too.

**Fix.** The set is emptied only when the tractor takes its subject up, and is then sent every id that waits.
From there on each leaves by a step on board, so the limits on an inbox and on parked items bound it.

**What failed.** Having the shard spare a request from any failure under its id brought back [a wrong lookup](spared-rival.md), and was undone.

**Cost.** With every place taken, the set holds about 60,000 ids.

**Test.** `edge.TestATractorForgetsNoQueuedIDUntilItTakesItsSubjectUpAgain`.
