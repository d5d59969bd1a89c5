# A sole survivor did without the last server

- **Found by** a model's reading of [the earlier fix](a-sole-survivor-went-on-alone-again.md), and shown by a test of whole sites and on real processes.
- **How it showed.** Two of three servers were abandoned and refilled, and more was saved. The survivor went back to a disk from when it was alone, a second server was emptied, and the third stayed off.
  After 30 s the two went on. On real processes they served journals without the later steps, and acknowledged 12 at their positions. Once the third was back, 9 acknowledged steps were gone and 9 of 36 reads of journals failed.
- **Cause.** A sole voter stopped waiting for one silent server after 30 s (`doesWithout`). That server can be the only one to know that the group has grown.
- **Fix.** The exception is deleted. The status says `a restarted replica waits for NAME`, and the shard goes on when that server starts or is abandoned. Both ways were run on real processes.
- **Cost.** A sole survivor that restarts while one server stays dead needs a second `abandon`, where it used to go on after 30 s.
- **Test.** `node.TestASoleSurvivorsOldDiskAndAnEmptyOneWaitForTheThirdHoweverLongItIsAway` was expected to fail. It now passes, and takes both ways on.

## Two tests asked for the loss

The exception was made for `node.TestTwoAbandonedReplicasAndTheirOnlyWitnessSaveNothingThatWouldBeUndone` and `node.TestAServerThatGoesOverToTheRestoredSiteLeavesTheOldSitesAbandonmentsBehind`.
Each ended with a read from a restarted sole survivor, while one server was dead and the others knew of nothing later. In the losing run the running servers have the same disks and hear the same, so no rule can let only one of the two go on.
Both keep their faults and assertions. Before the read, they now require that nothing is saved and that the status names the dead server. That is then abandoned, or in the first test also started.
