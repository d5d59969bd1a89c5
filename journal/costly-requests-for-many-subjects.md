# Costly requests for many subjects ended as `unknown`

**Found** by a model's test run on real processes.

**How it showed.** 400 requests at once, each for a subject of its own and with a handler that computes for a while, on three servers of two cores: all ended `unknown`, and another subject's request waited 4.9 s.

**Cause.** A host could not tell a handler that computes from one that sleeps. It starts up to 256 at once, so that sleepers hold up nobody. On two cores they then all ended late together,
after their server had stopped waiting, and a request whose handler has begun cannot be refused.

**Fix.** While as many goroutines wait for a core as there are cores, a host runs two *like* requests for each core: those of one kind and command, and about one size. The rest wait, and are refused as `overloaded` after 3 s.
A handler counts only in its first second, so hung ones shut out nobody. In two runs 63 and 71 were saved, the rest were refused, none was unknown, and the other subject waited 0.6 s.

**Cost.** While the cores are full, a cheap request that looks like the costly ones waits with them, in no order, and may be refused. Handlers that sleep are then held back too.

**Not taken.** The process's CPU time needs a window to measure, by which time all 256 have begun, and it stays low on a machine that others fill. Growing the crew more slowly would hold up every other turn of the shard.

**Tests.** `host.TestMoreCostlyRequestsThanTheCoresCanRunAreRefusedInTime`, `host.TestFullCoresHoldBackOnlyLikeRequestsAndOnlyBehindYoungHandlers`.

## Still open: requests that are costly to save

The first report was of appends with 75,000 events each. Of 300 to 600 at once, 40 to 53% ended `unknown` in three runs before the fix, and 6 to 45% in four after it, on a busy machine.
Some did so within 2 s, which by reading takes a change of leader, and the rest after about 5 s, presumably while their steps waited to be saved. A step that is sent cannot be refused.
A fix needs a host to hold requests back by how long its shard takes to save. That is on every step's path, and was not attempted.

**Test.** `host.TestMoreLargeRequestsThanTheirShardCanSaveAreRefusedInTime`, which is expected to fail, and shows only the slow saving.
