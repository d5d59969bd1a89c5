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

## The last witness became a voter

A witness that is promoted stops being one, and a dead server was never taken on in its place. A restart with no witness waits for every server. That lasted about 200 ms while a running server was removed beside a dead one.
If two replicas died in turn, it lasted until one was back. A model found both, the second on real processes.

**Fix.** Before the last witness is promoted or removed, the group takes on another, dead or not. `SetWitnesses` no longer waits for an answer if it drops no witness that is heard, since saving then gets no harder.
A voter is not removed while the rest could not save without it. A witness that was never told anything is one whose notes were all lost, which `spec/restart.pml` covers. It now also checks a group with only one.

**Cost.** With two of five dead and replaced, a shard needs all three replicas to save, where two were enough. Shards whose two witnesses had died were so already.

**Not taken.** Letting a group with no witnesses restart without any one server would have kept that. It would still wait if the missing server were a replica.

**Tests.** `node.TestAPowerCutAtAnyMomentOfTwoRemovalsDoesNotWaitForTheDeadServer`, `node.TestAShardWhoseWitnessesBothStandInComesBackFromAPowerCutWithFourServers`,
`node.TestAShardWhoseWitnessesBothStandInComesBackFromAPowerCutWithoutOneOfThem`, `multiraft.TestADeadServerBecomesAWitnessAndKeepsItsWordWhenItIsBack`, `multiraft.TestAVoterStaysWhileTheGroupCouldNotSaveWithoutIt`.

A shard that was forced to go on has no witness until a server can answer as one. A power cut meanwhile waits for the abandoned servers, unless they were removed.
