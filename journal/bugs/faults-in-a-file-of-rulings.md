# Three faults with a file of rulings

**Found by** a model's test run on real processes.

**How it showed.** Rows above the header, as in a sheet that was sorted with it, were dropped in silence. A reason that was too long failed its row after the others were ruled. And a rerun failed
if the key had been used before by a commitment that was refused.

**Cause.** Anything above the header counted as a title. Only the server checked a reason's size. The lookup by key passed over earlier holders only if they had never started.

**Fix.** A line above the header that fills two cells is a mistake, and so is a long reason. A key names the one commitment that is or was in doubt under it. If there are two, the row must give an id:
the old rule took whichever was unsettled, which need not be the one that the operator had looked into.

**Cost.** A title with the separator in it must be deleted.

**Test.** `TestAMistakeInAFileOfRulingsIsNamedWithItsLine`, `TestAFileThatRulesOnAReusedKeyCanBeRunAgain`.
