# A shrinking site kept a voter that was leaving

**Found by** the queue, in one of two whole runs of `TestASiteGrowsToTwentyAndShrinksAgain`.

**How it showed.** The site never got down to three servers.

**Cause,** found by reading and not by replay. The fix in `a-move-came-to-need-a-drained-server.md` keeps a voter if the group could not save on the servers that stay once it was gone. With six servers left, three of them leaving, and a group that has all six as voters and witnesses, it kept a voter that was leaving itself. No server was free to take that place, so the move waited for ever.

**Fix.** Only a voter that stays is kept.

**Test.** `controller.TestAVoterThatIsLeavingIsNeverKept`, which fails without the fix.

**Left.** The failed run was not shown to be in this state, so another cause is not ruled out.
