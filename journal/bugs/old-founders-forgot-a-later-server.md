# Old founders forgot a later server

**Found** by a reading of the code, and shown by a model on real processes. Three founders came back with disks from before a fourth server joined, and went on. When the fourth started, the two
histories met in the same groups. Each shard lost the steps of one or the other, and the status was well.

**Cause.** Those three disks look just like a power cut, so nothing can keep them from going on while the fourth is away. But nothing told the two histories apart afterwards, since both used the same terms, indexes and map versions.

**Fix.** Each map has a time, which only rises, and records that of each server's joining. The control group plans a map after each start of its leader. A map that is later than a joining which it lacks
proves a fork. The two sides then ignore each other. The side that forgot writes `halted` and exits, with its data untouched, and an operator chooses.

**Cost.** One more map for each start of a server that comes to lead the control group. A presence has up to seven bytes for each server that ever joined.

**Test.** `node.TestFoundersThatWentOnWithoutALaterServerStopWhenTheyHearIt`, which failed without the fix.

**Rejected.** Random terms would show a fork in each group, but only after the map had moved replicas and erased one side. Random ids in the map would need a bounded list of them.

## Clocks that were behind, and the first election

Both were found by a reading of the code, and shown by tests of whole sites.

- Founders whose clocks were behind the joining planned no map, and one that they did plan passed for an ancestor of the later server's. A map now lists the last 64 processes that planned one, and each
  leader of the control group plans once. A map that lacks a server, and whose last planner is not at its place in that server's list, is a fork.
- A shard could save before that map. A server that was heard in between saw no fork. Shards whose replicas restart together now go on listening, and so would ask it, until a running process has planned a map.

That wait made a test of twins fail: the control group's second voter left 300 ms to a first one that was behind, and could not campaign. Such a voter now gets no turn. Polling sooner, my first guess, was not enough.
It also showed that 200 ms of listening covered a second dial only by the luck of the poll, so that is now 220 ms.

**Cost.** Up to 256 bytes in a presence, and one election of the control group before the shards' after a power cut.

**Tests.** `node.TestFoundersWhoseClocksAreBehindStopWhenTheyHearAServerThatTheyForgot`, `node.TestFoundersSaveNoStepBeforeTheirMapCanShowAFork`.

## The wait had a limit, and three more gaps

A model read the code, and showed each with a test of a whole site.

| Gap | Fix | Test in `node` |
| --- | --- | --- |
| Shards waited 3 s at most for the map. | The limit is gone. | `TestFoundersWhoseControlGroupIsStuckStopWhenTheyHearAServerThatTheyForgot` |
| Any running planner ended the wait, though it may have been cut off during the joining. | A waiting server asks for a map that names its own lifetime. | `TestOldDisksBesideAServerThatWasCutOffStopWhenTheyHearAServerThatTheyForgot` |
| Shards with witnesses did not wait. | They do, while no server is silent. | `TestFoundersWithWitnessesSaveNoStepBeforeTheirMapCanShowAFork` |
| A survivor whose clock was behind did not see that it had abandoned a joining. | A history that was forced more often is no ancestor, whatever the times. | `TestAServerWhoseJoiningWasAbandonedHaltsThoughTheSurvivorsClockIsBehind` |

My first form deadlocked after an abandonment: a map waited for a shard's leader, and the shard for that map. A map that waits now counts. The last test at first passed without its fix,
because the server happened to start just as the planner ran.

**Cost.** When replicas restart together, their shard needs the control group once. If that has lost its copies, the shard waits for the operator too.

**Rejected.** Letting shards go on, and shunning unknown servers until the control group has spoken. That needs a mark on every disk, and a third state between stranger and member.

**What is left.** The times still decide if the two sides are over 64 entries of the list apart, or if the old disks missed a forced recovery. Those look just like an abandoned server's, which may return.
A site with witnesses and a silent server goes on without the map, as it must if that server held the control group.
