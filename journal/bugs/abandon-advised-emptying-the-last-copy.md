# `server abandon` advised emptying the last copy

- **Found by** a model's test run on real processes.
- **How it showed.** Two of five servers were lost, and a third was rebooting. Of the shard on those three, the command said to start its servers with empty folders.
- **Cause.** That was said whenever no replica reported, whoever had been named.
- **Fix.** It is said only if all the shard's servers were named. Otherwise the command names the one that is left.
- **Test.** `node.TestAnAbandonmentAdvisesEmptyingOnlyServersThatWereNamed`.
