# A rebooted tractor believed any clock that was ahead

- **Found by** a reading of what the seeded days excuse.
- **How it showed.** A wall clock jumped two days at a reboot in a lane, and `d.Now()` followed. A halt that was due "in 15 s" would have come two days later, link or no link.
- **Cause.** After a boot nothing bounds the time from above, so any jump passed for a stop.
- **No rule gives the right time.** A sound clock after two days off, and one that jumps two days in a short stop, leave the same disk, uptime and wall clock.
- **Fix.** The wall clock is believed for a stop of 10 minutes, the longest lane. Beyond that `d.Now()` is the kept time and the uptime, which timers go by too.
  That alone [was worse](../deadlines-in-a-lane.md#a-jump-after-a-restart): with a sound clock, a request's "in 15 s" passed at the first link. So a request that names a time is then refused as `unavailable`.
  Timers, outcomes and fetched items still run, as they might have just before the stop. So does a request that owes a halt.
- **Cost.** A tractor that was off for over 10 minutes takes no such request until its first link, even with a sound clock. Its entries until then are dated from when it stopped.
- **What remains.** `d.Now()` can be 10 minutes ahead, and the seeded days excuse that much, since they jump clocks by a minute. It can be behind by the time off, as it already was with a clock that had been reset.
  Deadlines go by the kept time, so a commitment that is cancelled before the first link may be late and not flagged.
- **Tests.** `edge.TestAfterARebootInALaneTheTimeLeavesOutTheStopWhateverTheClockSays`, `edge.TestNoTimerIsSetByATimeThatALongStopLeavesInDoubt`.

**A second look.** Flagging by the wall clock would run the overdue handler for work that was in time. Refusing the cancel would keep a rebooted tractor from calling work off.
At its first link the tractor could date the step, but the outcome handler has run by then.

A `WORKING` on board after a long stop is dated from when the tractor stopped, so the first link puts the work in doubt until the next report. Taking it for new would let [an old word end a doubt](an-old-word-of-work-ended-a-doubt.md).

[Dating by uptime](../dating-by-uptime.md) has since ended both, and the belief in 10 minutes.
