# A failure on board spared other content under its id

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A failed on an offline tractor, and B was queued at the site under the same id. B ran, and a lookup then told A's caller `SAVED`.

**Cause.** [Sparing a copy](queued-request-used-up.md) did not check that it was a copy. That fix caused it.

**Fix.** Only a request with the failure's digest is spared. Otherwise the id is contested, as when A succeeds.

**Cost.** None.

**Test.** `TestAFailureOnBoardSparesNoOtherRequestUnderItsID`.
