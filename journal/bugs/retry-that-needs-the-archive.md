# One old retry stopped its subject while the archive hung

**Found** by a model's test run on real processes. It blocked the subject for 30 s, and 58 of them blocked its neighbours too.

**Cause.** A host's lookup of the id read the receipt from the archive, at the head of the subject's queue and in the shard's pool of reads.

**Fix.** The lookup reads only the leader's disk. If the receipt is elsewhere, the request leaves the queue and waits for it by itself, for 5 s, and is then `unknown`.

**Cost.** One more round trip for such a retry.

**Not built.** Giving every lookup that stand-in would be unsafe: a tractor runs a request whose receipt has no position.

**Tests.** `archiver.TestARetryThatWaitsForTheArchiveHoldsUpNoOtherRequest`.
