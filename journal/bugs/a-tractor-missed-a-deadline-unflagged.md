# A deadline that a tractor missed offline was never flagged

**Found by** a model's test run on real processes. A tractor did a job 6 s late in a lane. It ended fulfilled and not overdue, and the overdue handler never ran.

**Cause.** A tractor judges deadlines by the site's time, which it took only from pages of its inbox that had items. So it had none if all its work was entered on board, and an old one after a night switched off.

**Fix.** It takes the time from every look at its inbox, which follows each link and each renewal. It starts no action until this process has had one, so the end of a call is always judged rightly.
The time by which fetched requests expire is kept apart, since their expiries were worked out from it.

**No fix exists** for a commitment that a handler cancels after a start, before any link. Only the wall clock could say how long the tractor was off, and a wrong one would flag what was in time.

**Cost.** A start's first action waits for one more answer.

**Test.** `edge.TestADeadlineThatATractorMissesOfflineIsFlagged`.
