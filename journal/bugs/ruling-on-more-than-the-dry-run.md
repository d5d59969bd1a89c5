# A real run ruled on more than its dry run showed

**Found by** a reading of the code, when the command was written. It was left as a documented gap.

**How it showed.** `resolve-many` applied its filters afresh, so `--yes` also ruled, for good, on whatever had come into doubt since the operator looked.

**Cause.** Nothing carried what the dry run had shown to the real run.

**Fix.** Filters only make a file, with `--dry-run --save`, and `--yes` rules only on a file. Its rows have each commitment's key, so they get [that guard](ruling-on-another-key.md) too.

**Cost.** A script that ruled by filter in one call needs two.

**Test.** `TestRulingOnManyDoubts` puts one more commitment in doubt between the two runs.

**Not taken.** A digest of the list, to be passed to the real run, needs no file. But it fails whenever a check settles one doubt meanwhile, and after a run that was cut short.
An optional flag would have left the default unsafe.
