# `/safe-to-stop` passed for the only server that had the history

**Found** by a model's test runs on real processes. Three machines were replaced in turn, by the probes alone. The last passed while both others lacked the history, and all 20 journals lost entries.
In another run it passed on the witness of a shard with no leader.

**Cause.** The probe had a test of its own, which went by logs. The drain's already knew of segments, and of groups with no leader.

**Fix.** The probe, the drain and the status ask one function, `needs`. A removal ends only once the server holds nothing. The probe also waits until *every* other replica has the history, since its server may come back empty.

**Cost.** A rolling restart waits for repairs of history, and so for `history_wait` beside a dead server. On a site of three it also waits while another server is drained, as that may be switched off.

**Tests.** `controller.TestNoHolderOfHistoryIsSafeToStopWhileAReplicaLacksIt`, `controller.TestAWitnessIsNotSafeToStopWhileItsShardHasNoLeader`.
