# A check kept killing the actions' child

**Found by** a model's test run on real processes.

**How it showed.** One TypeScript check threw in a callback. Its child died 11 times in 150 s, which left 34 sound commitments in doubt.
A reading found that each retry of a deadly request killed the handlers' child too.

**Cause.** A child's death became an ordinary result, and nobody counted it.

**Fix.** After any death of the actions' child, checks run in a third. So do the calls of a commitment, or of an action, that were under way at two deaths in a row.
After four, that commitment's calls rest as a Go performer's do. A handler's input that has killed the shared child runs alone until it succeeds.

**What failed, or was not taken.** A child for each suspect would take minutes to get through the checks that one kill leaves.

**Cost.** That third child, until the host restarts. The counts are in the host's memory, so each host learns for itself.

**Tests.** `child.TestADeadlyCallLeavesTheActionsChildAndThenRests`, `child.TestADeadlyRequestKillsTheSharedChildOnce`.
