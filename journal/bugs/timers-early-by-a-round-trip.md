# A clock that was ahead fired timers early

**Found by** the simulator, on seed 1270. The judge was then changed to excuse up to a second.

**How it showed.** With one server's clock ahead, that server fired its shards' timers early by up to the delay of its slowest link.

**Cause.** A wrong clock is clamped to the range in which the others' lie, and one that is ahead lands on the late end of that range.

**Fix.** A leader also works out a time that the median has surely reached, from the early ends. Each batch says how far its stamp may be past that, and timers and deadlines fire only up to there.
The judge's excuse for one wrong clock is gone.

**Cost.** Every timer is later by about the delay of the leader's quickest link, also when all clocks are right.

**Test.** `TestAClockThatIsAheadFiresNoTimerEarlyOverASlowLink`, on whole servers and fake time. One machine cannot give real processes different wall clocks.

**Not taken.** Stamping batches with the earlier time needs no new field. But the stamp also measures outages, so its lag would have been counted as time gone by, and expired requests early.

The judge still excuses an early expiry across a restart while most of a site's clocks are wrong alike, or were within the last second. Nothing then tells the right time.
