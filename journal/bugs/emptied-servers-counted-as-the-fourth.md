# Emptied servers counted as the fourth

**Found by** a model's test of real processes. Four of five servers were abandoned, and started while the survivor was off. One or two had empty folders, as the command advises.
They acknowledged steps that the survivor's history then replaced. The manual says that this takes four with their disks.

**Cause.** The [rule of four answers](abandoned-servers-went-on-by-themselves.md) counted every answer, though an empty disk can know of no abandonment. Its tests emptied all four or none. Of the 14 cases between, 11 lost a step.

The rule also applied only to replicas that restart together. A model's reading found that one replica which was only cut off, with three emptied servers, then lost steps too. A test of a whole site showed it.

**Fix.** While another replica is away or has restarted too, a replica needs the answers of four servers with their disks, or of every server of the site. So a site whose servers all run refills empty disks as before.
A replica counts if its log or state holds anything. Any other server counts if it holds anything of any group, and says so in a bit that its answer already had.
A record of that one group would be too much to ask: a dead server that was made a witness has none, nor has a sixth server. An empty disk gains something only from a group that has passed this rule.

An empty witness is asked again, in case its disk is put back. `abandon` takes the name of any server that the rule waits for, which need not be one of the group's five.

**Cost.** On a site of five, a shard waits for a dead server, or for `abandon`, in two cases where it went on:

- One of the other four is empty, and the dead one is a replica or two replicas restart.
- A second server is dead, one of the two is still a replica, and another replica restarts.

The manual allowed a wait in both. Those servers are in just the state of the abandoned ones, so no rule can let only one kind go on.
Three tests demanded that they do: `multiraft.TestForgetfulSurvivorRecoversFromTheOther` and `TestSurvivorsGetASavedEntryFromTheWitnesses` in their cases with an empty disk, and `TestOneReplicaRestartsByTheWordOfItsOnlyWitness`.
They now demand the wait, and that nothing is lost once the group is forced or a fourth server returns. A server of an earlier release does not say that it is empty, but servers of this one refuse to link to it, so it never counts.

**Tests.** `node.TestFourAbandonedServersSaveNothingThatIsUndoneWhicheverAreEmptied`, `node.TestAnAbandonedReplicaThatNeverStoppedSavesNothingWithEmptiedServers`, and `spec/abandon.pml`.
The way back is tested by `node.TestAfterAPowerCutASiteOfFiveRefillsAnyTwoEmptiedServers`, `node.TestAfterAPowerCutFourOfFiveWithAnEmptyDiskNameTheFifthAndLoseNothingWithoutIt` and `multiraft.TestAWitnessCountsAsTheFourthOnceItsDiskIsPutBack`.
