# The console's tests of rulings were overwritten

**Found** by a model's reading of the history. Commit de78f5b8 put four new tests in a file that already had eight, and so removed those. Among them were the guards against ruling on a doubt that the console had not shown.

**Cause.** The file's name was used twice, and nothing checks that the tests which the journal names still exist.

**Fix.** The eight are back unchanged, in `test/console_rulings_long_test.go`. They passed, so no fault had come in meanwhile. They add their time to the long tests.
