# A shard that went on empty for a second time dropped its new messages

- **Found by** a model's test run on real processes.
- **How it showed.** In a site of four, one shard lost all its copies twice. After the second `abandon --yes`, messages from positions that had been used before were dropped as repeats.
- **Cause.** Receivers tell the uses of a position apart by the Raft term. With no witness to remember it, the empty group leapt from term 0 to the same term again.
- **Fix.** A forced recovery goes on from no lower a term than the wall clock's seconds times a billion. A count in the site's map would need the control group, which may be stuck, and forgetful, at the same time.
- **Cost.** Terms are long numbers afterwards. If no server remembers the first recovery, the second must not be forced on a clock that shows an earlier time.
- **Test.** `backup.TestAShardThatIsEmptiedTwiceSendsItsMessages`.
