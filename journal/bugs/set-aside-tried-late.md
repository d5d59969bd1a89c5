# A subject that was set aside was tried later than it said

**Found by** CI, where a test of it failed about once in a hundred runs.

**How it showed.** The refusal named the time of the next try. That came 2 to 11 s later, and the test allows 9.

**Cause.** Each refusal rests the subject on its host for its own wait of 10 s, also when the next try is due sooner.

**Fix.** The wait ends at the next try. In 500 runs that then came within the second between two reminders.

**Cost.** None.

**Test.** `TestASubjectThatIsSetAsideIsTriedAgainAtGrowingGaps`, unchanged.
