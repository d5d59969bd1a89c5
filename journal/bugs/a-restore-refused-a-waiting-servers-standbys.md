# A restore refused the folder of a server that only waited

**Found** by a model's test run on real processes: `the data folder is not empty: it holds standbys`.

**Cause.** That folder was added after the list of what a waiting server leaves. The test's servers make none.

**Fix.** It is on the list. It costs nothing.

**Test.** `backup.TestARestoreTakesTheFolderOfAServerThatWaitedForASite` now has the folder.
