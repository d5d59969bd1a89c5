# A spare fourth copy

**Problem.** While two of a group's five servers are late, a step is saved on three. If all then lose power, two of the three return on old disks and the third stays away, the four that answer know nothing of it.
`node.TestAStepThatThreeServersSavedOutlastsAPowerCutAndTwoOldDisks` showed the position being used again. [The earlier fix](bugs/two-old-disks-lost-a-step-saved-during-a-stall.md) proved that five servers cannot have all of:
saving on three, coming back on four, and allowing for two old disks.

| Option | Loses the step | Cost |
| --- | --- | --- |
| As version 6 | Yes (`BUG_FOUR_OF_FIVE` in `spec/thin.pml`) | |
| Always save on four of the five | No | Five servers in three rooms stop when a room burns. |
| Always wait for all five after a power cut. It is the commit "Wait for the fifth server after a power cut too". | No | With one of twenty servers dead, a quarter of the shards wait for an operator. |
| A spare if one is heard, and else three | Yes: a restart cannot know which it was. | |
| **A spare always, on sites that can afford that. Other sites wait for all five.** | No | Below |

**Design.** A site has spares if it has six servers, and four in any two rooms. ("Without any one room" was too little: a site of four rooms outlives two in turn.) There, while two of a group are late, its leader also sends the position to the two outsiders that have been quickest, and to all each 100 ms.
One must flush it. After a power cut a replica then needs all five, or all but one server of the site. `spec/thin.pml` was written first, and finds the loss if either half is missing.

I first counted a spare as one more witness. But a witness that has just started serves only once it has met all but one of the group, which it cannot while two are away. That rule keeps a replaced server from finding three, and a spare is none of the three, so it has a note of its own.
My next version wanted a spare under every membership in force. But a leader soon proposes its only spare as a witness, and that change could then never be saved. So it counts any four servers under each.

**Cost.**

- None while at most one of a group is away. With two away a save takes a second round: one hop and one flush. When a busy rack of nine servers is cut off, on simulated time, subjects are away for 201.5 to 203.2 ms, against 200.9 to 202.3 without spares (five runs each of `node.TestABusyRackThatIsCutOffCostsOneWaitForAFourthServer`). It was not timed on real machines.
- **A site of five no longer comes back from a power cut without a server.** It takes `server abandon --nothing-lost`, or a sixth server. That trades a common stop against a loss that needs six faults at once. I chose it because no default may lose a saved step.
- On a larger site, a power cut that leaves two servers dead stops every group that has either. Before, it stopped those that had both.
- A site of six with three dead stops the groups that would have saved on three.

**A second loss.** At first servers went by their own site maps. If a site gained or lost its spares just as two servers were cut off, a leader could save on three while the rest believed that it needed four. `multiraft.TestAnEntryOutlastsAPowerCutAndTwoOldDisksThoughItsLeaderKnewOfNoSpare` showed it.
A second map, made once every server has the first, could let restarts trust the spares only then. It was not built: a server that returns on an old disk has the earlier map again, and may lead with it.
Until an upgrade is finished, leaders use no spares and a power cut needs four of five, as in version 6.

**The rule in the membership.** The commit "Record in each group's membership whether it has spares" tried that, and was reverted. A leader proposes a flag whenever its map disagrees with the membership.
Saves and restarts go by the flag alone, and the change must be on four servers, in either direction.

It ended the loss in the test above, and in its mirror image, where only the leader knows that the spare has left. The engine's other tests passed. I expected it to break the abandonment of three of six, which it did not. It failed elsewhere:

| A site that has just lost its spares | By the maps | With the flag |
| --- | --- | --- |
| The sixth server is removed and stopped, and a shard's two witnesses die at once. | Saves, in 5 runs of 5 | Saved nothing in 20 s, in 5 runs of 5 |
| In the engine alone: three of six are dead, and the maps of the rest say that there are no spares. | Goes by its map, and needs three | Saves nothing |

Both tests are in that commit. Giving up the spares takes a fourth server, and by then the map has let the only one go. So two faults would stop a site that is promised to outlast them, to prevent a loss that takes six.
The flag also needs a new form of membership on disk, and a change in every group when a site grows or finishes its upgrade.

**The fix is that flag, with the order reversed.** A server that is leaving no longer counts towards the spares, so leaders give them up while it can still be the fourth. The planner removes it only when no leader reports that it uses them.
That mends the first row. The second cannot arise: the control group needs four servers too, so with three of six dead no map changes but by an abandonment, and a forced membership has no flag.
Its test now has the sixth server alive until the group has recorded the change. The status counts a group as unprotected until it has recorded its spares.
`spec/thin.pml` has the entry that gives them up, and finds the loss if a leader goes by its map (`BUG_SPARES_BY_MAP`).

What remains costs time and no step. If a change of rooms ends the spares, and all but three servers fail within the 100 ms that a leader takes to record that, its group waits for a fourth.

**Tests.** `multiraft.TestAnEntryThatThreeServersSavedOutlastsAPowerCutAndTwoOldDisks`, `multiraft.TestASiteWithASpareComesBackFromAPowerCutWithoutAnyOneServer` and `multiraft.TestRandomFaultsWithASpare`.
Four tests of whole sites and one scenario demanded that five come back without one, and now have six servers. Five more, about power cuts during repairs of a site of five, and the engine's older tests, run by the rule of an unfinished site.
`node.TestAPowerCutDuringARepairOfFiveNeedsAtMostAnAbandonmentThatLosesNothing` and `multiraft.TestRandomFaultsWithNoSpare` have those cases by today's rule.
