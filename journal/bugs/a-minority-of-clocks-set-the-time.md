# A minority of wrong clocks set the time

**Found by** a model's test runs on real processes, in two forms.

- Two of five servers were two hours ahead. While two right ones were off, the site's time jumped, and deadlines were flagged an hour early.
- A worker shared a machine with the one server whose clock was wrong. It kept that time for an hour, and its timers fired at once.

**Cause.** A majority was counted among the clocks that had answered so far, and a worker's own was one of them.

**Fix.** It takes most of the site's servers, heard or not, to change the agreed time. Fewer can only keep it. A worker's clock has no vote.

**Cost.** If half the servers are away and the others' clocks are put right, the earlier time runs on for up to an hour.

**Tests.** `node.TestTwoWrongClocksOfFiveAreNoMajorityWhileTwoServersAreOff`, `node.TestAWorkerThatSharesAServersWrongClockTakesTheSitesTime`.
