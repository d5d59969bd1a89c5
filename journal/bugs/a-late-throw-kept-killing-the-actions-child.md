# An action that threw after its answer killed the actions' child at every retry

**Found by** a model's test run on real processes.

**How it showed.** A `do` threw `TryLater`, and a callback of it threw 50 ms later. Ten deaths left 34 of 400 sound commitments in doubt.

**Cause.** An answer cleared the call's count of deaths, so it was never suspected.

**Fix.** The host remembers an answer that settles nothing. At the next try, its child's death within 10 s of that answer counts against the call, which so moves to the third child and then rests.

**Not taken.** Catching uncaught exceptions in the SDK would leave a child running in an unknown state, and would miss an exit.

**Cost.** A sound call that is retried just before four deaths in a row rests too. A death is still counted against no call if it comes later than 10 s, or after an answer that needs no retry.

**Tests.** `child.TestACallThatKillsAfterItsAnswerLeavesTheActionsChildAndThenRests`.
