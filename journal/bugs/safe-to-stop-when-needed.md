# A drain called a server safe to stop that its shards needed

**Found by** a model's test run on real processes.

**How it showed.** On a site of five, two servers were drained and stopped in turn. Both were called safe to stop, and half the subjects could not save.

**Cause.** The verdict looked only at the server's own subjects, actions and leaders.

**Fix.** Each leader reports its group's voters and witnesses, and which voters are behind. The status takes the verdict back unless every group of the server can save without it, and warns. Another drained server does not count, since it may be stopped at any moment.

**Cost.** A second drain waits for the first server's return or its stand-ins. While any group has no leader, no server is safe to stop.

**Test.** `node.TestAServerThatAShardNeedsIsNotSafeToStop`.

**Left.** `server drain` still ends at once for a server that is silent, and says `silent`, not `safe to stop`.
