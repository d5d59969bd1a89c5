# An earlier map erased replicas and their history

**Found by** a model's reading of the code, and shown by a test of a whole site. A server whose `site-map` was damaged took the map in its `control-state`, which lagged. It at once deleted the replicas
and segments that it had been given since. A map that the server had failed to store did the same at the next start.

**Cause.** Whatever map a server started with was taken to be the latest that it had obeyed.

**Fix.** A server deletes a replica or its segments only by a map that names its present lifetime, and so was planned after its start. It asks for one when it first has something to delete.
Until then the replica runs, since after a power cut the others may wait for its answer.
On real processes the site then waited for two removed servers, since the later map in `control-state` was offered only with the next entry. It is now offered at the start.
Another run on real processes showed a fault of my first form: an abandonment could force such a replica, and the next map then erased it. So the map must also know of each of its forced recoveries.

**Cost.** One more map, and up to 250 ms, before a lifetime's first deletion. Nothing is deleted while the control group has no leader.

**Tests.** `node.TestAReplicaThatWasForcedWhileItAwaitedItsErasureIsKept`, `node.TestAnEarlierMapErasesNoReplicaAndNoHistory`. At first the latter's case of `control-state` passed without the fix, since a site's first map is never in that file.

**Rejected.** A second file with the highest version obeyed. It can be damaged or unwritten in the same ways.
