# A comparison of rows relied on where replicas stopped

- **Found by** CI, in which day 3 of `seeded.TestReplicasWithUnlikeMemoryEndWithTheSameRowsAndFilesOfKeys` failed by chance.
- **How it showed.** "No two replicas stopped at one place, so no rows were compared."
- **Cause.** The test was wrong. It killed the servers at whatever moment the day ended, and compared those replicas that happened to agree on their index or trail. Day 3 has one shard and flushes of 8 ms, and the idle shard still writes 12 entries a second. Its three replicas were at three different indexes in 445 of 5,000 samples. On other days, one pair in one shard was enough to pass.
- **Fix.** The day now cuts the network, and checks that each shard's replicas have committed and applied up to one index. If not, it heals the network and tries again. The servers are killed behind the cut. All replicas must then have the same index, trail and rows, and each shard must have been compared. As before, a store that the day damaged may be unreadable, or have stopped elsewhere. The day's faults, load and seeds are unchanged.
- **Cost.** `node.Process` has a method, `Progress`, that only the simulator calls.
