# Two disks that refuse every write can stop a shard's reads

Not fixed.

- **Found by** a model's test run, once, which left no script. A search of 120 random fillings of two disks, in simulated time, then gave 9 with a shard that could not be read. In each, a disk refused every write.
- **Cause**, from reading. A leader whose disk is full or stalled hands over. Its heir needs a second replica to flush a vote and an entry, and neither can. A read needs a leader that has saved an entry in its term.
- **Not shown on real processes.** Reads went on in 7 of 7 runs on tmpfs, in five of which another program kept taking every free byte. The log's files are made ready ahead, which probably left room for the votes.
  A file system that copies on write would not. So the first report may have had another cause, such as [a backlog that does not fit](full-disk-blocked-repair.md).
- **Weighed, and not built.** A leader could stay unless two others can flush. That changes how every stalled disk is left, and any restart would still stop the reads.
- **Test.** `node.TestReadsGoOnWhenTwoDisksRefuseEveryWrite`, which is expected to fail. It also shows that the site recovers, and loses nothing, once there is room.
