# The runbook's saved rulings cancelled work that nobody had checked

**Found** by a model's reading of the manual, and then shown on real processes. A lift was done after the backup. The runbook's lines, pasted as they were, ruled it cancelled, and it was ordered again.

**Cause.** `--save` filled in every row, so an unchecked one looked checked.

**Fix.** The ruling on the command line is optional, and the runbook gives none. Even with one, a row stays empty if lost steps may have done its work. A file with an empty ruling was already refused.
Other rows still take a ruling that the operator typed, so scripts for a crane that was off work as before.

**Cost.** After a restore, and for good on a shard that was abandoned, each row must be filled in.

**Test.** `cli.TestASavedFileRulesOnNothingAfterALossUntilItIsFilledIn`.
