# A returning server halted the site that an operator had chosen

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** One server was off while a fourth joined. The other two were lost and abandoned. When the fourth came back, every server of the rebuilt site wrote `halted`.

**Cause.** The survivor's map lacked the joining, which is just how an old disk looks. Nothing in the map said that an operator had accepted the loss.

**Fix.** A map counts its control group's forced recoveries. Of two histories, the one with fewer gives way.

**Cost.** The returning server halts, and must be emptied. Before the fix for two histories it was taken in.

**Test.** `TestAServerWhoseJoiningWasAbandonedDoesNotHaltTheSite`.
