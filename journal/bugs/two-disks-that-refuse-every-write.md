# Two disks that refuse every write can stop a shard's reads

Fixed, unless the shard needs an election.

- **Found by** a model's test run, once, which left no script. A search of 120 random fillings of two disks, in simulated time, then gave 9 with a shard that could not be read. In each, a disk refused every write.
- **Cause**, from reading. A leader whose disk is full or stalled hands over. Its heir needs a second replica to flush a vote and an entry, and neither can. A read needs a leader that has saved an entry in its term.
- **Not shown on real processes.** Reads went on in 7 of 7 runs on tmpfs, in five of which another program kept taking every free byte. The log's files are made ready ahead, which probably left room for the votes.
  A file system that copies on write would not. So the first report may have had another cause, such as [a backlog that does not fit](full-disk-blocked-repair.md).
- **Fix.** A leader whose disk is full stays while its shard lacks room, unless it is stopping or drained. Stalled disks that are not full are left as before.
  My first try kept any stalled leader until two others had flushed. That would also have kept one whose disk a lagging follower had to be served from.
- **Cost.** A full server goes on leading a shard that saves nothing.
- **Left.** No election can end. So reads stop if the leader dies or restarts, or if the second disk fills during a hand-over, as in one of three runs with 400 ms between the two.
  Reads with no leader would need a protocol of their own, and could not tell whether a last entry on two logs is saved.
- **Tests.** `node.TestReadsGoOnWhenTwoDisksRefuseEveryWrite`, and `node.TestReadsGoOnWhenTwoDisksRefuseAnElection`, which is expected to fail. Both show that the site recovers, and loses nothing, once there is room.
