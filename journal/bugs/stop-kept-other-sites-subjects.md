# A stop kept other sites' subjects working

**Found by** a model's test run on real processes.

**How it showed.** While `SIGTERM` waited for a slow action, the server started another site's action, which the end of the minute cut off.

**Cause.** It left its own site first, and then the others one by one.

**Fix.** It leaves them all at once.

**Cost.** None.

**Test.** `node.TestAStopGivesUpOtherSitesSubjectsWhileItWaitsForAnAction`.
