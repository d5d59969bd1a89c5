# After the clock went back, an older series could prune a newer one

**Found** by a model's reading of the code.

**Cause.** Pruning orders series by when they began, on the wall clock.

**Fix.** A series begins at least a millisecond after the one that it follows.

**Cost.** After the clock has gone back, a series bears a later time than the clock showed.

**Tests.** `backup.TestASeriesBeginsAfterTheLastThoughTheClockGoesBack` checks that order, not the pruning itself.
