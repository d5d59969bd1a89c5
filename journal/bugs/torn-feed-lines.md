# A killed feed lost an event in half a line

**Found by** a model's test run on real processes.

**How it showed.** Each of 18 kills of `tessel feed >>file` left half a line. The next run appended to it, and 16 times that event was on no other line.

**Cause.** The output went through a buffer of 4 KiB that was flushed in the middle of lines, and a run did not look at how its file ended.

**Fix.** Each write holds whole lines, which also serves a pipe. Since one write can still be cut short, a run that has a cursor cuts its file back to the last line break. The cursor is behind that line, so it is printed again.
A run with no cursor has printed nothing before, and leaves the file alone.

**Cost.** None.

**Test.** `TestAFeedsFileHasOnlyWholeLinesAfterAKill`.
