# A backed-up message was dropped if an older backup had been restored first

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** A message waited in the newer backup. The older one was restored, wrote to the same receiver, and was replaced by the newer. The message was acknowledged and never applied.
- **Cause.** The receiver had one mark for each sender, ordered by era.
- **Fix.** It keeps a mark for each era of a sender in another site. A survivor of an earlier site is shut out by the era of the shard that delivers, and is now refused where it used to be acknowledged.
- **Cost.** A mark is larger, and is read and written whole. Eras older than a mark from version 3 still count as taken.
- **Test.** `backup.TestAMessageInABackupIsTakenOnceThoughAnOlderBackupWasRestoredFirst`.
