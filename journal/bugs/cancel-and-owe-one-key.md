# Cancelling a commitment and owing its key again cancelled both

**Found** by a model's test run on real processes, with no fault. A handler cancelled a waiting commitment and owed the same key. The new one lost the key to the old.

**Cause.** An entry has its opens before its cancels, so the claim was queued before the unclaim.

**Fix.** [The holder's word](freed-key-denied.md) brings the unclaim from behind the claim. Putting cancels first would have dropped the cancel of a commitment that the same decision opens.

If the old one is released, the cancel is only a wish, and the key is freed a moment later or never. So a holder's shard gives no word while the holder is open
and asked to cancel, and the claim waits until it is settled or in doubt.

At first every subject's claim waited so. But a job that is reassigned wants to hear at once that the first tractor is still at work, and the freight example's test then failed by the order of two messages.
Only a claim of the holder's own subject waits.

The shard's property test ends by delivering all that is under way, with no host at work, so 29 of its long run's seeds then failed on such a claim.
Its ending now makes the host's moves for that one kind of wait, and still requires every queue to be empty.

**Cost.** Such a claim is tried again after 0.5 to 4 s. Behind a holder on an offline tractor it can wait as long as the lease.

**Tests.** `shard.TestAStepMayOweAKeyBeforeItCancelsTheHolder`, `shard.TestAClaimWaitsWhileItsHolderIsBeingCancelled`.
