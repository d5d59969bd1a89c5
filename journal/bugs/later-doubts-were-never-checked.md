# A subject's later doubts were never checked

**Found by** a model's test run on real processes. One subject had 250 calls in doubt, and each check timed out. After 75 s, 82 had had no check. With a timeout of 30 s, 64 had had none after nine minutes.

**Cause.** An action has 64 checks at once, and a subject gave each free slot to its oldest doubt that was due. Those were due again before the later ones had had a turn.

**Fix.** The doubt that has been due for longest goes first. One that follows a repeat is due from that moment, so it cannot always go in front. On real processes all 250 now have a check within 31 s.

**Cost.** A subject sorts its doubts that are due each time that it looks at them. More slow checks than the 64 slots can serve are still further apart than 30 s, but now evenly so.
The promise of 30 s did not name that limit, which the page of limits has had since at least version 3. It now does.

**Test.** `host.TestASubjectsDoubtsTakeTurnsWhileTheirChecksHang`. It has no case of an action that repeats.
