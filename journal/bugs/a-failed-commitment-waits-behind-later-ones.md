# A commitment that has failed waits behind all later ones

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

**Found by** a reading of the code, and shown in memory only. A crane fails for a second, while new commitments keep coming for a dead one behind the same action. Ten minutes later the first has had no call.

**Cause.** An open breaker gives its probe to a commitment that has not failed, if any waits. That keeps a few which always fail from taking every probe.

**Not fixed**, and no fix was tried. Giving every other probe to those that have failed would halve the rest's share of probes. [Rounds](rounds-flooded-a-failing-target.md) were undone because they flooded a failing target.

**Test.** `host.TestACommitmentThatHasFailedDoesNotWaitBehindLaterOnes` is expected to fail.
