# Removing a dead server of five took the witnesses first

**Found by** a model's test run on real processes.

**How it showed.** One restart during the removal stopped each shard that had both servers.

**Cause.** Witnesses went as soon as fewer than five servers were staying, while the dead one was still a voter.

**Fix.** A voter that is leaving counts towards the five, so the witnesses stay until it is replaced.

**Cost.** None.

**Test.** `placement.TestWitnesses`.

**Left.** Afterwards the site has four servers and no witnesses. By a reading of the code, a power cut then waits for the dead server until its removal is complete.
