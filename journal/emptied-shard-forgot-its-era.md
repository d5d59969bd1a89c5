# On a restored site, a shard that went on empty lost its messages

- **Found by** a model's test run on real processes.
- **How it showed.** A site had been restored. One shard lost all its copies, and the operator accepted that. Its new messages were dropped as repeats within the site, and refused for ever to and from other sites.
- **Cause.** The restore is a row of the shard, so the empty shard was back in the first era. Its epochs lost their floor too.
- **Fix.** Each batch carries the era of the site's map. A shard with no such row takes it from there, before the batch's commands.
- **Cost.** 16 bytes in each batch of a restored site.
- **Test.** `backup.TestAnEmptiedShardOfARestoredSiteSendsAndTakesMessages`.
