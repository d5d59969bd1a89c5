# A power cut during the removal of a dead server stopped the site

**Found by** a model's test run on real processes. One of five servers was dead and being removed. The other four lost power, came back, and waited for the dead one.

**Cause.** The witnesses were dropped as soon as the server was no voter, but its removal [waits for 30 s of silence](brief-silence-ended-removal.md). With no witnesses, a restart asks every server that is not removed.
[An earlier fix](removal-dropped-witnesses-first.md) had kept them only while it voted.

**Fix.** A leaving server counts towards the five until it is removed. Two rows of the placement's table of witnesses changed to say so.

**Cost.** A witness serves for up to 30 s more.

**Test.** `node.TestAPowerCutDuringTheRemovalOfADeadServerDoesNotWaitForIt`.

## Two at once

A model read that the same held if a second, running server was removed too, and a test showed it. The three that stayed were all voters, so no witness was left. And the running server's removal ended first, which left a site of four.

Servers that are leaving now serve as witnesses if no other can, and a running one is removed only after the silent ones. That makes it up to 30 s later.

**Test.** `node.TestAPowerCutWhileTwoOfFiveAreRemovedDoesNotWaitForTheDeadOne`.

## Still open: the last witness becomes a voter

A witness that is promoted stops being one, and a dead server is never taken on in its place. A restart with no witness waits for every server. No step is lost, and the status names the server.

- While a running server is removed beside a dead one, that lasts from the promotion until the server that left has become a witness. Power cuts 200 and 300 ms after the command hit it, and 18 at other times did not.
  `node.TestAPowerCutAtAnyMomentOfTwoRemovalsDoesNotWaitForTheDeadServer`.
- If two replicas die in turn and both witnesses stand in, it lasts until one of the dead is back. If that is only after a power cut, four servers wait for the fifth. A model found this while it tested the changelog's advice to start one of the two.
  Real processes show it, at 72dbc1e too. `node.TestAShardWhoseWitnessesBothStandInComesBackFromAPowerCutWithFourServers`.

**What a fix would need.** Before the last witness is promoted, the group would take on a dead server as another. `SetWitnesses` waits for each new witness to answer, so that rule and the models in spec/ would have to change.
With two dead, such a shard would then need all three replicas to save. I did not build it. Putting off the promotion until the dead server is removed would mend only the first case, and that removal may itself wait for the group's move.
