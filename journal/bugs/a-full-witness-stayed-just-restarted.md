# A full witness counted as just restarted for as long as it was full

**Found by** a model's reading of [an earlier fix](two-old-disks-lost-a-step-saved-during-a-stall.md), and shown in memory. No release had it.

**How it showed.** A witness restarted with a full disk. Any time later one replica died and another restarted, and the shard waited for the dead one.

**Cause.** A witness counts as restarted until a note names its run. A full one dropped the leader's notes unanswered, so the leader never learned of that run.

**Fix.** Until then a full witness answers notes without storing them, and it stores the one that names its run. From there on it is a witness that is late, which the restart rule allows for.
To store every note until then would be simpler, but has no bound if the answers are lost.

**Cost.** One small record for each group, at each start of a full server.

**Test.** `node.TestAWitnessThatRestartedWithAFullDiskLetsAReplicaRestartBesideADeadOne` failed without the fix.
