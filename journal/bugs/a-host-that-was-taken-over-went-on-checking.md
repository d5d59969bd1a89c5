# A host that was taken over went on checking

**Found by** a model's test run on real processes. A subject with a doubt was taken over and the doubt was ruled on. The old host still called the check every 30 s, and once failing checks were shown, the warning never cleared.

**Cause.** A check needs no lease and writes no step, and a takeover does not tell an idle holder.

**Fix.** Before each check but a commitment's first, a server or worker has the shard confirm that it holds the subject. The first is spared, since it counts toward time away.

**Cost.** One command in the log for each such check, and none is made while the shard has no leader.

**Test.** `host.TestAHostThatWasTakenOverStopsChecking`.
