# A restored site lost other sites' messages past 4 MiB

- **Found by** a model's reading, and then a run on real processes.
- **How it showed.** Of 300 messages of 20 KB that a site took after its backup, the first 92 never came again. Later ones did, and both sites said that they were well.
- **Cause.** A sender's shard keeps its last 4 MiB of deliveries, and recorded nothing of those that it dropped.
- **Fix.** As it drops one, it notes where the sender's journal has it, in one row for each sender and receiver. At a new era those queues wait. The leader asks for the receiver's marks, sends from the journal what is past them, and then lets the queue go on. Nothing of the progress is stored, since the marks say how far it came.
- **Cost.** One more row written for each delivery past the first 4 MiB, and one kept for each pair for good. After a restore each such pair costs a command at both sites, and waits if its entries are in an archive that is away. What version 3 dropped is not noted.
- **Test.** `backup.TestARestoredSiteIsSentMoreThanItsSendersKeep`.
