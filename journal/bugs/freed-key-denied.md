# A key that was given up was still denied

**Found** by a model's test run on real processes. A job's `Do` said `Failed`, and its handler told another subject to take the job under the same key.
Across one failover, 3 to 9% of those second commitments were cancelled as having lost the key, which nobody held.

**Cause.** The unclaim travels after the settlement is saved, and nothing orders it before another subject's claim. The key's shard denied by its own row, for good.

**Fix.** That row is no longer ground for a denial. The key's shard names the holder and stores nothing. The claim's courier asks the holder's shard, in a strict read,
whether the holder's unclaim is in its outbox, and sends the claim again with the answer. If it is, the key's shard applies that unclaim. If it is not and the row
still names that holder, none had been saved, and the denial is true.

The word goes by the outbox, and not by how the commitment settled. That would have been a second copy of the rule for freeing a key, and wrong for refusals
under the first release, which freed nothing. So only a holder's own unclaim frees a key, as before: never a timeout or a missing holder.

`spec/keys.pml` has the exchange. It shows that the courier must look at a backup's hold again after the answer (`BUG_WORD_IGNORES_HOLD`).
Its first assertion was wrong: a claim that its own unclaim overtook is rightly denied.

**Cost.** A claim that loses takes a second entry in the key's shard and one read, and waits while the holder's shard is away. A claim on a free key costs the same.

**Tests.** `shard.TestAClaimThatOvertakesTheHoldersUnclaimGetsTheKey`, `shard.TestAHoldersWordCountsOnlyWhileItHasTheKey`.
