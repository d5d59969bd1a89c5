# An overdue handler was lost while its host had no child

**Found by** a test on real processes, in which other subjects' handlers hung.

**How it showed.** Five of six sound TypeScript subjects heard of their outcomes, but never that they were late.

**Cause.** A call that found no child for 10 s was journaled as a failure of the handler, and a settlement ends the tries of a failed overdue handler. Only a veto put one off.

**Fix.** Such a call now vetoes the rest of its step. Marking it as put off would not have been enough: a child that came back between the two calls of one step would have run the outcome handler first.

**Test.** `TestAnOverdueHandlerWhoseCodeIsAwayRunsOnceAheadOfTheOutcome`.
