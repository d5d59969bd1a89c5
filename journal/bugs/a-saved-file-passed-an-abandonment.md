# Saving a file of rulings again took it past an abandonment

**Found** by a model's test run on real processes.

**How it showed.** A file from before an abandonment had no column `abandonments`, and the site refused its cancel. After `resolve-many --file OLD --dry-run --save NEW`, the new file's cancel passed.

**Cause.** `--save` wrote the commitment's count, and not the row's.

**Fix.** It writes the row's, which only a filter takes from the commitment. If the row has none and there has been an abandonment, the cell stays empty.

**What is left.** The dry run still calls such a row `planned`. Only the site knows whether the commitment was opened since, and refusing them all would refuse sound files for ever.

**Cost.** Not measured.

**Test.** `cli.TestSavingARowAgainGivesItNoAbandonmentsThatItDidNotName`, which failed without the fix.
