# A restored site's lost messages waited unseen

- **Found by** a model's reading, and then a test on real processes.
- **How it showed.** A site was restored while its sender's archive was away. The sender's status named the archive, but not that messages waited for it.
- **Cause.** The status counted only queues that hold a message. What must first be searched for, or read from a journal, is in no queue. It showed only if the same sender had newer messages waiting.
- **Fix.** A shard's leader counts a search or a resending that has failed for 10 s as one more queue that does not move, with the cause.
- **Cost.** None.
- **Test.** `backup.TestLostMessagesThatWaitForTheArchiveShowInTheStatus`.
