# A tractor's wrong clock cut short a target's wait

**Found by** a model's test run on real processes. A target asked for 20 s, and the tractor docked. With its clock a minute slow, the server called again after 2 s; with it 15 minutes fast, it waited that long.

**Cause.** `not_before` was written and read by each host's own wall clock.

**Fix.** A tractor uses the site's time, which it [has before any action starts](a-tractor-missed-a-deadline-unflagged.md).

**Cost.** That time lags by one answer's trip, so a server may call that much early.

**Test.** `edge.TestATargetsWaitHoldsAcrossAMoveThoughTheTractorsClockIsWrong`.
