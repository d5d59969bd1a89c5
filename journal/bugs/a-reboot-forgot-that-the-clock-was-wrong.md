# A reboot forgot that the tractor's clock was wrong

- **Found by** a reading of the code, and of what the seeded days excuse.
- **How it showed.** A tractor's clock was two days ahead, which the link corrected. After a reboot in a lane `d.Now()` was two days ahead, and so was each deadline that a handler set by it.
- **Cause.** Only the lower bound on the site's time outlasted a boot.
- **Fix.** The wall clock's error is kept too, and flushed when it changes. After a boot the clock is either as wrong as it was or has been set right. `d.Now()` is the earlier of the two that the lower bound allows.
- **Cost.** A clock that was ahead, and is set right during a stop that is longer than its error, is taken to be wrong still. `d.Now()` is then behind by that error until the link is back.
- **What remained.** [A clock that first goes wrong at the reboot](a-rebooted-tractor-believed-any-clock.md).
- **Test.** `edge.TestAfterARebootInALaneTheTimeLeavesOutTheStopWhateverTheClockSays`, since [the wall clock is no longer believed](../dating-by-uptime.md).
