# On a restored site, a shard that went on empty lost its messages

- **Found by** a model's test run on real processes.
- **How it showed.** A site had been restored. One shard lost all its copies, and the operator accepted that. Its new messages were dropped as repeats within the site, and refused for ever to and from other sites.
- **Cause.** The restore is a row of the shard, so the empty shard was back in the first era. Its epochs lost their floor too.
- **Fix.** Each batch carries the era of the site's map. A shard with no such row takes it from there, before the batch's commands.
- **Cost.** 16 bytes in each batch of a restored site.
- **Test.** `backup.TestAnEmptiedShardOfARestoredSiteSendsAndTakesMessages`.
- **Across an upgrade.** A shard that version 3 had emptied takes its era at its first batch of version 4. A model's run on real processes showed messages lost before that upgrade, and none after it.
  A site that the first release had restored, emptied after its upgrade, lost none either.
