# An emptied server was ready during the elections that it caused

**Found** when a server's shards began to join their groups together: two tests of readiness then failed 17 runs of 24.

**Cause.** Readiness leaves out a group that has no leader, so that one outage does not close every door. An emptied replica makes its group
begin a new term. With all groups doing that at one moment, there was for that moment nothing to wait for.

**Fix.** A group is left out only after 2 s in which the server was behind in no other.

**Tests.** `node.TestAServerIsReadyOnlyOnceItHasCaughtUp` and `node.TestADrainedServerSaysSoOnlyOnceItHasCaughtUp`, unchanged, pass 40 runs of 40.
