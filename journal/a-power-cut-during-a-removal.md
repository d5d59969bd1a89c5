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
For the moment in which a group has all four running servers as voters it still has no witness, and a power cut then needs `abandon`.

**Test.** `node.TestAPowerCutWhileTwoOfFiveAreRemovedDoesNotWaitForTheDeadOne`.
