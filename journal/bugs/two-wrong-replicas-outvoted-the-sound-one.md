# Two wrong replicas outvoted the sound one

- **Found by** a model, as it widened a test of replicas that go wrong one after the other. It was shown on whole servers in simulated time, and not on real processes.
- **How it showed.** One replica was outvoted. Before it was rebuilt, a second restarted with a stray row. In 4 of 26 runs the first was rebuilt from the second, and the only sound store was set aside. The status was then clean.
- **Cause.** A server gave up its store on the strength of a vote that no longer held.
- **Fix.** It waits until the other two have agreed at their latest slice, in their present lifetimes. If they do not, all three are kept and reported.
- **Cost.** After a restart of any of the three, a rebuild waits for the next comparison, up to 15 s.
- **Left.** A second replica that goes wrong once the first's store is gone: see [a copy voted with its source](a-copy-voted-with-its-source.md).
- **Test.** `node.TestAnOutvotedReplicaIsKeptIfTheOtherTwoNoLongerAgree`.
