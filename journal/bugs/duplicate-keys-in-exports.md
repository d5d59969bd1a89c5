# A changed export verified

**Found by** a model's test run on real processes.

**How it showed.** With `"tonnes":13` put before `"tonnes":31`, an export still verified, and SQLite read 13 from it.

**Cause.** Lines were compared as Go maps, in which the last duplicate wins. Lone surrogates all became one character, and the first line was read into a struct, which takes anything.

**Fix.** Every line is parsed into a tree that keeps duplicates in their order, and the spelling of a string that cannot be decoded.

**Cost.** Verifying is slower, since each line is now parsed. It was not timed.

**Test.** `TestTheFirstBadPositionIsNamed`, `TestWhatCannotBeReadIsNotCalledBroken`.
