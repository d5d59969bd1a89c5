# An empty server joined a survivor of the earlier site

**Found** by a reading of the code, and shown by a model on real processes. After a restore, an empty founder started before the restored one, and took the map of a server that had survived.
The restored server then found itself outnumbered and exited, blaming the only good folder.

**Cause.** Strangers were counted with no regard to their era. And a server never gave up a map.

**Fix.** No server exits for strangers that a restore has left behind. One whose replicas have had no entry, and that hears a founder of a later era, sets its folder's content aside and starts again as an empty one.
It cannot simply wait for every founder first, since one may be dead while another's disk is replaced.

**Cost.** That server restarts once, and has a `damaged-…` folder to delete. One that did catch up from the survivors is a survivor too, and an operator must empty it.

**Test.** `node.TestAnEmptyServerThatJoinedASurvivorGoesOverToTheRestoredSite`, which failed without the fix.
