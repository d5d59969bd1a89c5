# A reader on board was told that saved entries were withdrawn

**Found** by a model's test run on real processes. While a backlog of 5 MB was half uploaded, a reader got `withdrawn`. Every step was then saved.

**Cause.** The page's last entry had left the spool, so the tractor could not see that it agreed with its chain. It asked the site about the reader's provisional cursor,
and took "past the head" for a rejection.

**Fix.** If the chain still has the cursor and the page lies in its saved part, the site is asked about the chain's last saved entry instead. Simply trusting that part
would have been wrong after a restore of which the tractor has not heard.

**Cost.** None: the query replaces another.

**Test.** `edge.TestEntriesThatLeaveTheSpoolAsTheyAreSavedAreNotCalledWithdrawn`.
