# A commitment that was always asked to wait took every probe

**Found by** a model's test run on real processes. A subject owed two calls of one target. The first always got `Retry-After: 2`, and the second failed once. In 75 s the second was not called again.

**Cause.** A subject goes through its commitments in order, and one that fails while the breaker is open has no wait of its own. The longest wait went first only during [rounds](rounds-flooded-a-failing-target.md), which a `Retry-After` stopped.

**Fix.** The longest wait goes first whenever the breaker is open, and a commitment's wait counts from its last failure. On real processes the second is now called after 3.7 s.

**Cost.** A subject keeps one time for each line that it waits in.

**Tests.** `host.TestACommitmentThatIsAlwaysAskedToWaitLeavesProbesToTheNext`, `host.TestASubjectsCommitmentsThatHaveFailedTakeTurnsToProbe`.
