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
  They wait 3 s at most, so that a stuck control group stops no shard.

That wait made a test of twins fail: the control group's second voter left 300 ms to a first one that was behind, and could not campaign. Such a voter now gets no turn. Polling sooner, my first guess, was not enough.
It also showed that 200 ms of listening covered a second dial only by the luck of the poll, so that is now 220 ms.

**Cost.** Up to 256 bytes in a presence, and one election of the control group before the shards' after a power cut.

**Tests.** `node.TestFoundersWhoseClocksAreBehindStopWhenTheyHearAServerThatTheyForgot`, `node.TestFoundersSaveNoStepBeforeTheirMapCanShowAFork`.

**What is left.** The times still decide if the two sides are over 64 planners or a forced recovery apart. The window before the first map remains if the control group takes over 3 s, and on sites with witnesses,
where five disks must all be old. Three old disks that knew every server ask them all, as before.
