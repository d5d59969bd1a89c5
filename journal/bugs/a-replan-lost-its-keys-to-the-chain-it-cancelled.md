# A new plan lost its keys to the chain that it cancelled

- **Found by** a model's test run on real processes.
- **How it showed.** One decision cancelled the first of five chained legs, and owed all five again under the same keys. A new leg lost its key to an old one, and neither plan ran.
- **Cause.** A cancel moves down a chain by one link a step. A claim waited only if the key's holder was marked already.
- **Fix.** It also waits if anything that the holder follows is being cancelled, or has a cancel in the inbox. That is an answer to a query, so it needs no format, and holds for older hosts' steps.
- **Not built.** Marking the whole chain at once is wrong if its first action is under way, since that may yet be fulfilled.
- **Cost.** The claim waits for as long as that first commitment stays unsettled.
- **Test.** `host.TestAReplanKeepsTheKeysOfTheChainThatItCancels`.
- **What failed.** CI then failed 5 of the 3,000 seeds of `shard.TestKeepsPromisesUnderHonestStaleAndFaultyHosts`. At its end, its simulated host carried out only cancels that were marked already. It now takes one from the inbox too, and every claim must still be decided.
