# `client.Again` dropped its id, and the request ran twice

- **Found by** a model's test run on real processes.
- **How it showed.** In a loop of `Send(Again(req, receipt))`, the second `UNKNOWN` named no id, so the third attempt was a new request. `Again` after a wait for settlements that had run out did the same with no fault.
- **Cause.** A receipt named its id only if that same call had taken the lane, and a lane was freed by any `SAVED`.
- **Fix.** Every receipt that is not final, and every receipt of a retry, names the id. A receipt with an open settlement is not final. The Go client refuses a retry that has no id. Servers do not, since `retry` is documented as a hint.
- **Cost.** A wait that runs out retires its lane, which is one more id for a shard to remember.
- **Test.** `client.TestAgainKeepsItsIDThroughAnyNumberOfUnknowns`, `client.TestAgainWaitsAgainForASettlement`, `client.TestAgainAfterAFinalReceiptDoesNotRunAsANewRequest`.
