# The status hid that a shard lacked its witnesses

- **Found by** a model's test run on real processes.
- **How it showed.** A shard with a leader and two replicas saved nothing, for want of a third server. The status said only "2 of 3 copies are up to date".
- **Cause.** It counted witnesses only when a disk was full.
- **Fix.** It says that nothing can be saved, and who is away. A witness that has yet to meet two of those does not count.
- **Cost.** Not measured.
- **Test.** `node.TestTheStatusSaysThatAShardCannotSaveWithoutItsWitnesses`.
