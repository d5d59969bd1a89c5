# An interrupted retirement hid what it had retired

**Found** by a model's test run on real processes. After Ctrl-C, `subject retire` had retired 30 to 53 subjects that it neither named nor counted.

**Cause.** The interrupt cancelled up to 64 calls that were under way, and only the first error was printed.

**Fix.** An interrupt starts no more calls, and lets those end. A subject whose call ends unknown is named and counted as such.

**Cost.** If the site is silent, the command ends only at its timeout or a second Ctrl-C.

**Test.** `test.TestAnInterruptedRetirementNamesAllThatItRetired`.
