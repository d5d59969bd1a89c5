# A voter that missed its promotion leaves its group with no leader

This bug is open.

- **Found by** a model's run of 2,500 fresh seeded days. Day 2027010810008 failed once, and then passed 16 repeats.
- **How it showed.** No group had a leader 150 s after the last fault. The status said that three servers were catching up, and named nobody to wait for. No step was seen lost, but the audit could not run.
- **Cause.** The control group was moving a replica.
  1. Its leader committed the learner's promotion, and was cut off before any other replica heard of the commit.
  2. The next leader's first entry reached the learner. That leader died before it had flushed the entry, and no other replica kept it.
  3. The restarted replicas learned from the first leader that the learner was a voter. So its log set their floor, and they would vote for no earlier log.
  4. The learner knew as much from its view, but Raft goes by the applied membership, in which it may not campaign. Only a leader could have moved its commit index.

  The shards had restarted too. By the code they then wait for a new map (`HidesFork`), which needs the control group. The day's log does not show that wait, nor the learner's last entry, but the test reaches the same dead end by these steps.
- **It is within the promises.** One cut and one power cut are enough, and no flushed write is lost. The simulator is right.
- **Wrong guesses.** The day's old disk, bad sector and full disks are not needed. Nor did the changes to a sole voter's consultation cause it: the test fails in the same way before them.
- **Fixes that were weighed, and not built.**
  - Leave such a voter out of the floor. That can lose a saved step, since a leader counts its acknowledgements from the moment when the leader applies the promotion.
  - Commit up to the view's index. A view has no term, so the entry at that index in this log may be another one.
  - Campaign under the view. Copies, marks and the leader's counting all take Raft's membership to be the applied one.
  - Send the term and index of the commit point with asks and vote requests, and let a replica that holds that entry commit up to it. This is the likeliest cure. But it changes the wire, and adds a way to commit that `spec/restart.pml` must check first, since forgetful disks can give one term two leaders.
- **A way out.** Start the server that the replica was moving to with an empty data folder, and keep the old one. That counts as one lost disk, so the others must be sound. It does not help to stop that server, or to restart all four. All three were tried on the consensus engine alone, and none on real processes.
- **Tests.** `multiraft.TestAGroupElectsALeaderThoughItsLatestLogIsOnAVoterThatMissedItsPromotion` is expected to fail. `multiraft.TestEmptyingAVoterThatMissedItsPromotionLetsTheGroupGoOn` shows the way out.
