# A busy subject ran its requests one at a time

**Found by** a model's runs of `bench/failover` on three servers, with a kill every 5 s. The longest waits were 1.0, 8.0 and 27 s, against 1.3 to 2.4 s for an earlier release.
The bug below was found by reading after that. It is real, but it is not shown to be the cause of those waits.

**Cause.** Once a trial of requests has not ended, [each suspected request gets its own](sound-inputs-cleared-a-deadly-ones-count.md): all of the first 5 s, and retries for 30 s.
Each waited for the save of its note, so a subject ran one request for each save. A further kill turned its whole backlog into retries.
No death is needed: a host that was overtaken may end its trial after its successor has loaded the subject.

**Fix.** Up to 128 waiting requests begin their trials together. Each still has its own note and count, and the shard is unchanged. A request that already has a count runs alone, so a deadly one costs as many processes as before.
Those that one kill found together share one pause, and one test that the shard is steady. From a third death on, each has its own.
Each request takes one of the host's 256 places for trials. A first version gave a whole company one place, so a kill could leave thousands with two deaths, of which only 16 run at once.

**On real processes,** one subject had 1,000 requests a second, and its host was killed in a retry that took a second. The builds ran side by side on a crowded machine, twice each, with the first version.

| | Before | After |
| --- | --- | --- |
| Longest wait, with that request as a first attempt, which has no trial (one run) | 1.7 s | 1.7 s |
| As a retry | 4.5 and 4.6 s | 1.6 and 1.6 s |
| With a second kill 4 s later | 7.5 and 7.7 s | 1.6 and 1.6 s |
| Servers that a stack overflow among those requests killed before it was set aside (one run) | 5 | 5 |

One later run of the final version, with no control, gave 2.3 s, 2.2 s and 5 servers.

**Cost.** A kill can give a second death to 128 sound requests, and not to one. Setting their subject aside still takes two more kills, both in the lone trial of the same request. A kill also leaves more notes in the shard, until a host has held the subject for 30 s.
Requests whose handlers take over a millisecond get no company, since kills would find them on trial too easily. Nor do those of a subject with 1,024 such notes. They still run one for each save: `host.TestASubjectWithSlowerRequestsKeepsUpAfterAKillDuringItsTrial` is expected to fail.

**Not taken.** Forgetting a trial that the shard no longer has mends only the case without a death. One note for a whole turn, withdrawn afterwards, would let unrelated kills add up on a busy subject.
A kill every 2 s proved nothing: on that machine it left shards without a leader, with either build.

**Still open.** The benchmark's long waits were not explained. With 8,000 requests a second to 300 subjects, on a machine with seven or more tasks waiting for each core, the longest wait was 5.2 s before the fix (one run)
and 13, 14, 18 and 74 s with its first version. A fifth run did not end. In two of them no subject was on trial after a death, and no host reported a request that had waited for 2.5 s.
In the run of 74 s some restarts took over 10 s, so shards had no majority. In three runs, waits of 5 or 12 s began with one kill and ended only after a later one.
That points to replicas that had not recovered when the next server was killed, which a site of five would survive. It needs a quiet machine.

**Tests.** `host.TestABusySubjectKeepsUpAfterAKillDuringItsTrial`, `host.TestABusySubjectKeepsUpOnceItsLastHostHasEndedItsTrial` and `host.TestABusySubjectKeepsUpAfterAKillDuringManyTrials` took over 20 s without the fix.
`host.TestRequestsInCompanyCountAgainstTheTrialsThatMayRunAtOnce` fails with the first version.
`host.TestADeadlyRequestAmongManyRetriesCostsNoMoreHosts` and `host.TestKillsThatEachFindABusySubjectOnTrialDoNotSetItAside` pass with and without it.

**It did not cure the benchmark.** On a quiet machine, three runs with the fix had longest waits of 13, 1.0 and 2.1 s. The slow run logged no trial after a death among its commonest warnings, and its waits began at the eleventh kill and lasted to the end.
The same runs showed that the peak of plain steps has fallen to about 120,000 a second. A site with so little room may not catch up between kills, but that is a guess.
