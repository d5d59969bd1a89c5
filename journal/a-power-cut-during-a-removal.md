# A power cut during the removal of a dead server stopped the site

**Found by** a model's test run on real processes. One of five servers was dead and being removed. The other four lost power, came back, and waited for the dead one.

**Cause.** The witnesses were dropped as soon as the server was no voter, but its removal [waits for 30 s of silence](brief-silence-ended-removal.md). With no witnesses, a restart asks every server that is not removed.
[An earlier fix](removal-dropped-witnesses-first.md) had kept them only while it voted.

**Fix.** A leaving server counts towards the five until it is removed. Two rows of the placement's table of witnesses changed to say so.

**Cost.** A witness serves for up to 30 s more.

**Test.** `node.TestAPowerCutDuringTheRemovalOfADeadServerDoesNotWaitForIt`.
