# A disputed replica waited for two voices that could not come

**Found by** a model's reading of the code. It was not shown on real processes.

**How it showed.** A server was away when the others decided its dispute, and fell too far behind to compare again. One of those then took a copy. The server refused every copy, for good.

**Cause.** It waited to hear two voices agree. But a copy becomes a voice only by agreeing with both others.

**Fix.** A digest says when its replica was last one of two voices that agreed. If that was after the dispute began, one voice will do. The index is saved once it has stood for two slices.

**Cost.** A small write for each shard that goes down to one voice.

**What that left.** If the voice restarted before it had saved the index, the digests were just those of a wrong rival that never heard of the dispute, and of its copy. I saw no fix, since I looked only at the three replicas.

**Second fix.** The control group saves the verdict in the site map. Two voices announce one when it ends their own dispute, or when the third is silent: its rival may never have heard of the dispute.
To save every majority would make a map for each shard every 10 s while a server is dead. So each absence gets two, since the absent one may have digested the first.
That costs up to two maps for each of a dead server's shards, spread over the next 30 s. No failover waits for a map. Until an upgrade is finished only the first fix applies.
`consistency.TestADisputedReplicaTakesACopyOnTheSitesVerdictThoughTheVoiceThatIsLeftHasForgottenIt` and `node.TestTheSiteKeepsAVerdictThatAReplicaHasMissed` cover the two halves.

**Tests.** `consistency.TestADisputedReplicaTakesACopyThoughOneOfThoseThatDecidedWasCopiedSince` failed without the fix.
