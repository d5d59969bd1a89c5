# Costly requests for many subjects ended as `unknown`

**Found** by a model's test run on real processes.

**How it showed.** 400 requests at once, each for a subject of its own and with a handler that computes for a while, on three servers of two cores: all ended `unknown`, and another subject's request waited 4.9 s.

**Cause.** A host could not tell a handler that computes from one that sleeps. It starts up to 256 at once, so that sleepers hold up nobody. On two cores they then all ended late together,
after their server had stopped waiting, and a request whose handler has begun cannot be refused.

**Fix.** While as many goroutines wait for a core as there are cores, a host runs two *like* requests for each core: those of one kind and command, and about one size. The rest wait, and are refused as `overloaded` after 3 s.
A handler counts only in its first 4 s, so hung ones shut out nobody. In two runs 63 and 71 were saved, the rest were refused, none was unknown, and the other subject waited 0.6 s.

**Cost.** While the cores are full, a cheap request that looks like the costly ones waits with them, in no order, and may be refused. Handlers that sleep are then held back too.

**Not taken.** The process's CPU time needs a window to measure, by which time all 256 have begun, and it stays low on a machine that others fill. Growing the crew more slowly would hold up every other turn of the shard.

**Tests.** `host.TestMoreCostlyRequestsThanTheCoresCanRunAreRefusedInTime`, `host.TestFullCoresHoldBackOnlyLikeRequestsAndOnlyBehindYoungHandlers`.

## Handlers that take over a second

A handler first counted for one second, so each second let more of a burst in, and all ended late. It now counts for longer than any request waits. A request that waited is also refused if, going by the last like it, it would end after 4 s.

## Requests that are costly to save

The first report was of appends with 75,000 events each. Steps were sent as fast as they were decided, and one that is sent cannot be refused.
A shard is now sent no more large steps at once than it saved in about the last second, and at least 1 MiB. Like requests wait, and are refused after 2 s. A small step pays one atomic load.

On three real servers of two cores, on a machine with a load of 75 to 130, 300 appends of 70,000 events gave 17, 51 and 82 `unknown` before, and 0, 1 and 66 beside them after. Later runs on a busier machine gave 0 to 135.
In a trace of four runs, no host took over 4.5 s to answer. In four more, most of the rest were forwarded requests whose link dropped or whose shard lost its leader, as the starved servers took each other for silent.
Up to about ten in a run had waited 5 s on a sound link, presumably [partly on the way](bugs/a-large-requests-time-on-the-way.md), which the host does not count.

**Cost.** A burst starts slowly, doubling each 20 ms, and fewer of it are saved at the first try.

**Test.** `host.TestMoreLargeRequestsThanTheirShardCanSaveAreRefusedInTime`.

## Cheap requests that look like the costly ones

A model's test run found that counting handlers for longer had made these starve. In a flood on three real servers, 5 to 9 of them were saved and they waited up to 30 s, against 12 to 24 and 19 s before.

A subject whose last request was quick now has a lane besides, of one handler for each core. It is that narrow because the next request may be costly after all.

With a request before the flood, three runs saved 41, 24 and 53, beside 4, 13 and 14 without the lane. The machine's load was over 150, subjects moved, and the longest waits stayed at 12 to 16 s.

**Cost.** In those runs 216, 27 and 38 tries of costly requests ended `unknown`, beside 90, 19 and 18.

**What failed.** Not counting an untimed handler as quick on a crowded host. Cheap ones are mostly untimed, so the gain was lost.

**Left.** A subject that has had no request on its host since it was loaded cannot be told from the flood. It waits with the rest until one of its requests has run. `host.TestASubjectsFirstCheapRequestDoesNotWaitBehindCostlyOnesThatLookAlike` is expected to fail.

**Tests.** `host.TestASubjectWhoseRequestsAreCheapDoesNotStarveBesideCostlyOnesThatLookAlike`, `host.TestCostlyRequestsForSubjectsThatHadCheapOnesAreRefusedInTime`.
