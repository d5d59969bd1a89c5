# A server carried an old site's abandonments into the restored one

**Found by** a model's reading of the code, and shown by a test of whole sites.

**How it showed.** An empty server joined a survivor of the old site, and then went over to the restored one. Each site had had an abandonment, and the restored site's server halted as "given up".

**Cause.** Going over set aside the map, log and store, but not the `abandonments` file.

**Fix.** It sets that aside too.

**Cost.** None.

**Test.** `node.TestAServerThatGoesOverToTheRestoredSiteLeavesTheOldSitesAbandonmentsBehind`.
