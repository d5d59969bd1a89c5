# Two wrong replicas outvoted the sound one

- **Found by** a model, as it widened a test of replicas that go wrong one after the other. It was shown on whole servers in simulated time, and not on real processes.
- **How it showed.** One replica was outvoted. Before it was rebuilt, a second restarted with a stray row. In 4 of 26 runs the first was rebuilt from the second, and the only sound store was set aside. The status was then clean.
- **Cause.** A server gave up its store on the strength of a vote that no longer held.
- **Fix.** It waits until the other two have agreed at their latest slice, in their present lifetimes. If they do not, all three are kept and reported.
- **Cost.** After a restart of any of the three, a rebuild waits for the next comparison, up to 15 s.
- **Left.** A second replica that goes wrong once the first's store is gone. Two that differ cannot tell which is right, and the leader's is copied. The store that then loses is set aside, not deleted.
  `node.TestAReplicaThatGoesWrongWhileAnotherIsRebuiltDoesNotOutvoteTheSoundOne` shows it in simulated time, and is expected to fail.
- **Weighed for that, and not built.** A leader that differs could refuse to give a copy, or a copy's vote could be left out. Either would keep the difference in the status, but the wrong leader would still answer.
  The first also leaves the shard on two copies, and no command says which of them to keep. The second needs each replica to store where its state came from.
- **Test.** `node.TestAnOutvotedReplicaIsKeptIfTheOtherTwoNoLongerAgree`.
