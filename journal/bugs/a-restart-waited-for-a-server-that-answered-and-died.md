# A restart waited for a server that answered and then died

**Found by** `spec/stranded.pml`, as its first counter-example with witnesses. I took it for a gap in the model, and ruled it out there. A test on the engine then showed it.

**How it showed.** After a power cut, the replica with the longest log answered the other two, and died before it was elected. Its last entry had never been saved. The others kept its log's end as their floor,
and waited for ever, though four of five servers were up. The status named nobody. Had it died a moment sooner, they would have sealed it out.

**Fix.** After a second with no leader, a replica whose floor only one silent server reaches leaves Raft and begins the restart rule again. That is a restart which loses nothing, so it needs no new proof.
It does so only with witnesses, and only if no other server of the group is silent. Otherwise it would give up answers that it cannot get again. In every case the status now names the server.

**Not chosen.** To lower the floor to the other answers. The entry may have been saved on the dead server and on a disk that forgot it, and only a seal covers that.

**Tests.** `multiraft.TestARestartDoesWithoutAServerThatDiesAfterItsAnswer` and `multiraft.TestWithNoWitnessesARestartSaysThatItWaitsForAServerThatDiedAfterItsAnswer` both failed without it, and so does the model.
