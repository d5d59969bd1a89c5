# A request that was discarded for good ran on its tractor

**Found** by a model's test run on real processes. An operator discarded a parked request while its tractor was offline, and was not told `pending`. The caller's retry then ran on board.

**Cause.** The shard called a discard final whenever no try was in the inbox. A tractor needs no try: it runs what is sent to it.

**Fix.** The discard of a request is `pending` while a tractor holds the subject or may be about to. The journal then has the discard or the result.

Refusing parked ids on board would not do. A tractor does not know what a server parked before the undock, and the retry may have run before the discard.

**Cost.** For a tractor's subject the operator must look the request up to be sure.

**Test.** `edge.TestTheDiscardOfARequestThatATractorMayRunIsPending`.
