# A reader on board was told that saved entries were withdrawn

**Found** by a model's test run on real processes. While a backlog of 5 MB was half uploaded, a reader got `withdrawn`. Every step was then saved.
After a first fix the same script showed it once more, on a loaded machine.

**Cause.** When the tractor could not see that a page agreed with its chain, it asked the site about the reader's provisional cursor, and took "past the head" for a rejection. That happened in three ways.

- The page's last entry had left the spool. The first fix asked about the last saved entry instead, but fell back on the cursor if it could not find that.
- Entries are found by a mark every 8 KiB, and a trim dropped the mark that led to the first ones that it left. They could not be found though they were unsynced, so an offline reader also got no provisional entries at all.
- A salvaged spool has no chain, though its steps will be saved.

**Fix.** The site is asked only about an entry whose verdict cannot change: the cursor if no chain in the spool has it, and otherwise its newest ancestor that is saved, trimmed, or at the site's head.
A trim keeps that mark, and a lookup passes over what is trimmed under it. During a salvage, a cursor that is past the site's head is `unavailable`.
Simply trusting the saved part would have been wrong after a restore of which the tractor has not heard.

**A wrong guess** was that a read's view of the chain had only grown stale. A test that kept one for a whole upload passed.

**Cost.** Such a reader waits for the end of a salvage.

**Tests.** `edge.TestEntriesThatLeaveTheSpoolAsTheyAreSavedAreNotCalledWithdrawn`, `edge.TestATrimHidesNoProvisionalEntry`, `edge.TestSalvagedEntriesAreNotCalledWithdrawn`.
