# A sole survivor went on alone again

- **Found by** a model's test run on real processes.
- **How it showed.** Two of three servers were abandoned and refilled, and more was saved. The survivor then lost its log, or went back to a disk from when it was alone.
  It led at once, and saved steps were lost. So it was with two survivors' old disks. After damage to its log it refused to start, and its advice led to the same loss.
- **Cause.** The old disk, or the store's last checkpoint, had a membership of one or two. The restart rule asked no other server for such a group, and one emptied voter never counted as a quorum.
- **Fix.** Such a group consults every server that is not removed, as one of three without witnesses does.
  A sole voter whose log is lost catches up if another knows of a later membership. Otherwise it waits for `abandon`, and the status says so.
- **Cost.** Survivors that restart before the others are back wait for them, or for a second `abandon`.
- **Tests.** `multiraft.TestAFormerSoleVoterWhoseLogIsLostCatchesUpFromThoseThatJoinedIt`, `node.TestSurvivorsWithDisksFromBeforeTheSiteGrewBackWaitForTheOthers` and
  `node.TestASoleSurvivorThatHasLostItsLogWaitsUntilTheLossIsAccepted` fail without it.

## What that left

I first had a sole voter wait for every server, however long. `node.TestTwoAbandonedReplicasAndTheirOnlyWitnessSaveNothingThatWouldBeUndone` and
`node.TestAServerThatGoesOverToTheRestoredSiteLeavesTheOldSitesAbandonmentsBehind` then failed: each needs a restarted survivor to go on while one server stays dead.
So it did without one silent server after 30 s, if it had its log and another had answered (`doesWithout`).

It could not tell that case from an old disk whose group has since grown to the silent server, while the others were emptied or had not been refilled.
That lost saved steps, and [is gone](a-sole-survivor-did-without-the-last-server.md).

I also had such a group wait for a new map, so that it would surely learn of servers that joined since. Forced shards then waited for a control group that was stuck, and four tests failed, so I took that out.
`node.TestASoleSurvivorsOldDiskWaitsForServersThatJoinedSince` passes without it, but nothing made the later map arrive before the answers of servers that no longer hold the shard. [Now an answer waits for it](a-sole-survivor-outran-a-later-map.md).
