# A drain kept other sites' subjects

**Found by** a reading of the code.

**How it showed.** A server was called safe to stop while it ran subjects, and actions, of another site.

**Cause.** Its guest in that site knew nothing of the drain.

**Fix.** A guest drains whenever its server does, and the server is safe to stop only once its guests are. A site with no leader in reach holds it up only while an action is under way.

**Cost.** Other sites' subjects also leave a server that drains for a slow or full disk. A drain waits while the other site has leaders for only some shards.

**Test.** `node.TestADrainGivesUpOtherSitesSubjectsAndWaitsForTheirActions`, `node.TestASiteThatIsOutOfReachHoldsUpNoDrain`.
