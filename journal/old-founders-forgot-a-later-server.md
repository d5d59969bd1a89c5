# Old founders forgot a later server

**Found** by a reading of the code, and shown by a model on real processes. Three founders came back with disks from before a fourth server joined, and went on. When the fourth started, the two
histories met in the same groups. Each shard lost the steps of one or the other, and the status was well.

**Cause.** Those three disks look just like a power cut, so nothing can keep them from going on while the fourth is away. But nothing told the two histories apart afterwards, since both used the same terms, indexes and map versions.

**Fix.** Each map has a time, which only rises, and records that of each server's joining. The control group plans a map after each start of its leader. A map that is later than a joining which it lacks
proves a fork. The two sides then ignore each other. The side that forgot writes `halted` and exits, with its data untouched, and an operator chooses.

**Cost.** One more map for each start of a server that comes to lead the control group. A presence has up to seven bytes for each server that ever joined.

**Test.** `node.TestFoundersThatWentOnWithoutALaterServerStopWhenTheyHearIt`, which failed without the fix.

**Rejected.** Random terms would show a fork in each group, but only after the map had moved replicas and erased one side. Random ids in the map would need a bounded list of them.

**What is left.** A fork is missed if the founders' clocks are behind the time of the joining, or if the later server is heard between a shard's first step and the control group's first map, which is about one election.
Three old disks that knew every server ask them all, as before.
