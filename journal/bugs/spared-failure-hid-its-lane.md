# A spared failure made its lane's earlier request run twice

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** Requests 1 and 2 of a lane were queued at the site, and both were retried on board while the inbox was on its way. 1 ran and 2 failed. The copy of 1 then ran again, with its action.

**Cause.** [Sparing the copy](queued-request-used-up.md) of 2 marks the lane's only row as rejected, and such a row counts as unknown for every request of the lane. A retry allowed for that, and the check of an inbox page did not. That fix caused it.

**Fix.** Both ask one function whether the lane has gone on, whatever became of its newest request. A page that was read too early is then read again.

**Cost.** Another read of the inbox in that case.

**Test.** `TestASparedFailureDoesNotHideThatItsLanesEarlierRequestRan`.
