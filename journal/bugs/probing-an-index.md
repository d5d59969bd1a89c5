# The archive's probe could miss the loss of every segment

**Found** by a test that failed 2 times in 60.

**Cause.** The probe looks for one random object every 5 s. When it drew an index, which the test leaves in place, it saw nothing wrong.

**Fix.** It draws only segments of entries.

**Cost.** The probe does not notice a missing index, which only makes reads slower.

**Test.** `archiver.TestAnArchiveThatWasEmptiedIsFilledAgainWithinSeconds`, unchanged.
