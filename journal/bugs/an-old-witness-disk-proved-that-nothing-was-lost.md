# A witness's old disk could prove that nothing was lost

**Found** by a reading of the code. Version 5 stated it as a limit.
If only a witness and the lost servers had the last step, and that witness came back with an old disk, the abandonment marked no pending work. An action could then run twice.

**Cause.** The proof distrusted a replica that had restarted, but not a witness.

**Fix.** A witness says that it is recovering until a leader has sent this run a note, and such a one proves nothing. The report had that flag already. A witness of version 5 never sets it.

**Cost.** Pending work is in doubt if a witness restarted while its shard was stuck, though nothing was lost.

**Test.** Two more cases in `multiraft.TestOnlyARunningReplicaAndBothWitnessesProveThatNothingIsLost`.
