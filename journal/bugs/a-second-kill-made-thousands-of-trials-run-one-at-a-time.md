# A second kill made thousands of sound subjects run one at a time

**Found** by a model's test run on real processes, which proved the cause of the long waits in [repeated-kills.md](../repeated-kills.md). A server was killed while it took its subjects up,
under 10,000 steps a second. Callers then waited 15 s to over 60 s, and up to 60,289 requests failed.

**Cause.** After a failover thousands of first trials are open at once, and a kill counts as a death for each. The next host ran all of those alone, at 10 to 100 a second.
A rebuild that waited for its trial also kept one of its shard's 32 loaders, so subjects that nobody suspected could not load.

**Fix.** Trials narrow with each death: 256 run at once after one, 16 after two, and one after three. A kill can only advance the trials that are open, so no stage has more
than about 16 batches for each kill, beyond the first. The trial that can set a subject aside still runs alone. A rebuild gives its place and its image up while it waits.

Not counting the first trial was rejected by reading. The thousands would then be open together in their second, and a third kill would do the same; marks do not help, as
a server's alibi is for all its trials or none, and a worker has no marks. It would also cost each deadly subject one more process.

**Cost.** A bystander can collect three deaths in company, and not one, so it is set aside somewhat sooner. It [comes back by itself](a-sound-subject-stayed-set-aside.md). A rebuild after a death reads its image twice.

**On a starved machine** each batch takes two slow saves. With three servers and the load on two shared cores, the longest wait was 30 to 35 s in three runs, and 13 s in one with a later second kill and no such trials. No request failed.
With 4,096 and 64 at once it was 61 and 63 s, since hundreds then collected a second death. With next to no bound on first deaths it was 16 and 22 s, but that bounds nothing for the next kill. The widths stay.

**Tests.** `host.TestTheTrialsThatAKillLeftOpenDoNotRunOneAtATime`, `host.TestRebuildsThatWaitForTheirTrialsHoldUpNoOtherLoad`, `host.TestTheTrialThatCanSetASubjectAsideRunsAlone`.
