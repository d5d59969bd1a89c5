# An acceptance kept the date of clocks that were ahead

**Found by** a run of CI. Seeded day 238 then failed 5 of 81 runs.

**How it showed.** A tractor's accepted haul was never reported, and stayed open. Its report was due in 48 hours, though its span was 2 s.

**Cause.** Most of the site's clocks had been 48 hours ahead, and the tractor dated the acceptance by them. Nothing looks at that date again. This is read from the date and the day's faults; the test below makes the same state.

**What failed.** "Try doubting a tractor's accepted work that wrong clocks dated far ahead" had a linked tractor time such work by its uptime. The test still failed, and so did 13 of 96 runs of the day, one with a subject that a server held. It is reverted, and the bug is open.

**Test.** `edge.TestWorkThatWasAcceptedWhileTheSitesClocksWereAheadIsStillDoubted` is expected to fail.
