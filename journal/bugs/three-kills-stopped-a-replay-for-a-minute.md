# Three kills of an app's children stopped a sound replay for a minute

**Found by** a model's test run on real processes.

**How it showed.** The shared child, and two that ran one replay alone, were killed. That subject's state could not be read for 61 s.

**Cause.** A replay that has failed alone rested for a minute at once, though a kill from outside looks the same.

**Fix.** It rests for 1 s, then 8 s, then a minute. Each try is still alone. One that hung rests for a minute from the first.

**Cost.** A deadly journal costs four more children, which run nothing else.

**Test.** `child.TestASoundJournalWhoseChildrenWereKilledIsSoonTriedAgain`.
