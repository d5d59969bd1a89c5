# An acceptance kept the date of clocks that were ahead

**Found by** a run of CI. Seeded day 238 then failed 5 of 81 runs.

**How it showed.** A tractor's accepted haul was never reported, and stayed open. Its report was due in 48 hours, though its span was 2 s.

**Cause.** Most of the site's clocks had been 48 hours ahead, and the tractor dated the acceptance by them. Nothing looks at that date again. This is read from the date and the day's faults; the test below makes the same state.

**Fix.** A linked tractor notices a report that is due over an hour later than its span allows. It doubts the work after one more span, by its uptime.

**Not taken.** Dating it anew would doubt sound work at once when the clocks are wrongly behind.

**Left.** A subject that a server holds keeps such a date. The promises assume that most clocks are right.

**Cost.** A tractor looks at a subject with accepted work once a minute.

**Test.** `edge.TestWorkThatWasAcceptedWhileTheSitesClocksWereAheadIsStillDoubted` failed without the fix.
