# The only server left could panic at its start

- **Found by** a model's test run on real processes. Version 3 does not have it.
- **How it showed.** After two of three servers were abandoned, the survivor died of a nil pointer at 36 of 180 starts with its data in memory, and at none of 180 on a disk. Nothing was lost.
- **Cause.** A sole voter elects itself at once. Raft could then ask for a proposal before `Engine.Add` had returned the group, which the check for a voucher reads.
- **Fix.** A replica first asks whether it knows the site's time. That is set after the group, and no voucher was sought before it anyway.
- **Cost.** None.
- **Test.** `replica.TestAReplicaThatIsElectedBeforeItHasItsGroupProposesNothing`.
