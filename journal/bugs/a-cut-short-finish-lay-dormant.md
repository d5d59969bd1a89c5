# A cut-short finish lay dormant

**Found** by a model's test on real processes. All servers died just after `upgrade finish` was logged, and the site went back to the last release. The first server to be upgraded again obeyed the old decision, linked to no other, and could not go back.

**Cause.** The decision was logged first, and folders were closed to older versions only when its map was stored. The older version committed the entry.

**Fix.** The control group's leader asks, in its presence, that every server close its folder. It logs the map only when all say that they have.
A closed folder stands for the decision: the status names its server, and the finish goes on once nothing blocks it.

The first attempt left the operator to give the command again. But `node.TestAFinishSurvivesAPowerCutAtAnyPoint` demands that a site either finishes or can go back.

**Cost.** A round trip and a write for each server. A server that cannot write holds the finish up.

**Tests.** `node.TestNoFinishIsLoggedWhileAServerCanGoBack`, which failed without the fix.

**What is left.** A decision that version 5 has left dormant is still obeyed.
