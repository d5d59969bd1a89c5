# A witness whose disk hung kept shards down after a power cut

**Found by** a model's test run on real processes.

**How it showed.** One disk of five hung, and the other four servers restarted together. The shards that it only witnessed had no leader until it was killed.

**Cause.** Replicas that restart together wait for each witness that is heard. This one could not answer: it believes no new lifetime before it has flushed its ledger.

**Fix.** A witness counts as away, like a silent one, while it says that one flush has taken over 2 s. On an idle site only the ledger waited for the disk, which nothing timed. So a server now probes its disk while it saves that.

**Not taken.** A plain time limit would also give up a witness that is still reading its log after the same power cut.

**Cost.** Such a witness no longer guards against two old disks in that restart, just as a dead one does not.

**Test.** `node.TestAWitnessWhoseDiskHangsKeepsNoShardDownAfterAPowerCut`, on a busy site and an idle one.
