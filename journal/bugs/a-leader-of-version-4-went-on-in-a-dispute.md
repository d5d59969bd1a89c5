# A leader of version 4 went on in a dispute

**Found by** a model's test run on real processes, during an upgrade.

**How it showed.** The status said that the shard was stopped, while its leader saved steps and granted used keys.

**Cause.** Only a leader stops a shard, and version 4 knows nothing of its followers' disputes.

**Fix.** A replica in a dispute campaigns against such a leader every 200 ms. Once elected it answers nothing, and has the slice compared again, as if it had led before.
It campaigns only while it has an entry of that leader's term. So one that missed the end of its dispute, and refuses a copy, cannot keep a sound shard in elections.

**Weighed, and not built.** To refuse the leader's entries stops neither its reads nor a quorum of two older servers. To ask for Raft's own transfer could halt that leader, which expects no proposal to be dropped.

**Cost.** Such a shard now stops, as any other does. Under load it may take several elections, since the leader's log is the longest.

**Left.** Two servers of version 4 go on while the upgraded one is away or behind.

**Tests.** `release.TestAShardThatVersion4LeadsStopsForADispute` runs that release, and failed without the fix. It also passed once with 40 callers. `multiraft.TestOnlyAReplicaThatKeepsUpDeposesItsLeader`.
