# `restore` refused the folder that the status said to restore to

**Found by** a model's test run on real processes.

**How it showed.** Servers on emptied disks waited, and the status said to restore a backup. `restore` then refused each folder: "it holds ballast". Without `shards` in the settings, it said that the folder belonged to another layout.

**Cause.** A server makes its store and a few small files before it has a site, and notes the number of shards that it assumes.

**Fix.** `restore` takes a folder that is marked unused, is bound to no site, has no segment, and holds only those files. A map, a log or any other file is refused as before. The layout becomes the backup's.

**Cost.** None.

**Test.** `backup.TestARestoreTakesTheFolderOfAServerThatWaitedForASite`.
