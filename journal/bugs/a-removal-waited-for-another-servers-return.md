# A removal waited for another server's return

**Found by** a model's random walk of operators' procedures on real processes. With two servers dead and abandoned, the removal of one did not end in 100 s.

**Cause.** A removal ends once its shards' history has three copies. The stand-in for the other dead server fetched none for `history_wait`, 15 minutes, in case that came back.

**Wrong guess.** I took it for a fault of abandonment. It needs none: any removal waited so while another server of a shard was silent.

**Fix.** No stand-in waits in a shard that a server is leaving.

**Not taken.** Ending the removal at two copies would break the promise of three.

**Cost.** That history is fetched in vain if the silent server does return.

**Tests.** `node.TestARemovalDoesNotWaitForAnotherServersReturn`, whose case with no abandonment failed without the fix, and `placement.TestNoHistoryWaitsWhileARemovalWaitsForIt`.
