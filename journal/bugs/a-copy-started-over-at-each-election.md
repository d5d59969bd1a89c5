# A copy of a shard started over at each election

- **Found by** a reading of the manual, which admitted it. In a test with an election every 2 s, a copy of 6 s never ended.
- **Cause.** Raft ignores a snapshot from an earlier term, so a replica gave such a copy up. That had mended [a replica that waited for a stalled former leader](../simulation.md).
- **Fix.** A copy holds only committed entries, so it is good under any later leader, short of a forced recovery. The replica keeps it while its state is arriving, and hands it to Raft in the present leader's name.
  It answers that leader's offer with the copy's index, and the leader keeps its log from there. It still gives the copy up if its sender is a suspect, sends nothing for 10 s, or is paced while the shard cannot save.
- **Cost.** A slow former leader is waited for. The offer has one more number. Each voter's log may grow as the leader's does.
- **Two more cases,** which a model read and then showed by tests. A follower trimmed its log as usual, so a long copy started over once that follower led. A leader now tells the other voters what it keeps its log for,
  and they keep theirs, within the same limit. And Raft ignored a copy that ended while the shard had no leader, so the replica now hands that over in its own name.
- **Tests.** `multiraft.TestACopyThatIsArrivingOutlastsElections`, `TestANewLeaderKeepsItsLogForAFormerLeadersCopy`, `TestACopyFromAFormerLeaderEndsWithItsSender`,
  `TestAFollowerKeepsItsLogForACopyInCaseItComesToLead`, `TestACopyThatEndsBetweenLeadersIsKept`.
  `TestACopyForAGroupThatSavesKeepsToTheRateUnderANewLeader` counted on the fresh start, and now holds the first copy back to get one.
