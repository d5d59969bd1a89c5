# A shard that saved was said to be stopped

**How it showed.** An operator ended a dispute by abandoning two servers. The shard saved steps again, but the status still said that it was in dispute, and stopped.

**Cause.** Only a comparison ends a dispute. A sole voter leads without asking for one, so the finding stayed until the next was due.

**Fix.** A sole voter that is in a dispute begins its tenure with a comparison.

**Test.** `node.TestAWrongReplicaThatWasCopiedGivesNoWrongAnswer` now reads the status before the other servers return. It failed without the fix.
