# A wrong leader made sound chains look broken

**Found by** a model's test run on real processes, once: a wrong leader was not outvoted for 70 s, and the status blamed both others. The cause is from reading, and that run was not repeated.

**Cause.** The leader had taken steps that the others refused, and its slice named those entries. The others reported them missing, as a broken chain, and a replica with a broken chain outvotes nobody.

**Fix.** A journal that ends before the slice does is only a difference. The rule about broken chains stays, since the one that is left may have the only sound copy of an entry.

**Cost.** None known. Replicas of version 5 still report a broken chain.

**Tests.** `shard.TestAJournalThatIsShorterThanTheLeadersDiffersAndIsNotBroken` failed without the fix.
