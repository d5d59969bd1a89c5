# Subjects were yielded to a leader that could not read them

- **Found by** CI, in which `release.TestASubjectStaysWithTheOnlyServerThatReadsIt` failed by chance.
- **How it showed.** Just after a request was saved, its subject had no holder. The description was right: the only server that could read the subject had let it go.
- **Cause.** A server yields all of a shard's subjects once the shard has the leader that the map names. It asked only whether that leader runs their kinds, and not whether it reads their events, as the sweep and a drain do. The subjects came back with their next requests, so nothing was lost or given to the wrong host. But each such change of leader cost them an epoch and a load. In the test, the map named the old server 200 ms after the new one had restarted, in the midst of the last requests.
- **Fix.** A server yields only to a leader that reads all that it does. Otherwise the sweep moves those subjects that the leader can read.
- **Cost.** During a deployment, subjects follow a leader with older code at the sweep's 2,000 a second, and not all at once.
- **Test.** `release.TestSubjectsAreNotYieldedToALeaderThatCannotReadThem`, which fails each time without the fix. The first test is unchanged.
- **What failed.** Over 1,000 runs of the first test passed, many with random delays and seeds. One more `describe` before its last requests shifted them onto the planner's tick, and 8 of 60 runs then failed as in CI. With the fix, none of 150 did. A stale description, and a router that chose the draining server, were wrong guesses.
