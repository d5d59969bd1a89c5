# Idle shards kept their share of the least rate

**Found** by a model's review of [loosened tests](../loosened-tests.md). With no room, 10,000 timers in one shard of twelve took 24 s, where an earlier release took 12.

**Cause.** The least rate of 1,200 a second is the site's, and each shard had a twelfth of it, whether or not the others had a backlog. So this one went at 100 a second.

**Fix.** A leader announces a backlog that has waited for 250 ms. From 500 ms on, it shares the rate only with the shards that have announced one. On real processes those timers took 5.4 s, against 23.9 s before.

Sharing only within a server needs no announcement, but gains nothing where a server leads one shard. Raising the rate would undo what [callers gained](../callers-first.md#the-least-rate-was-too-high).

**Cost.** One server may now carry the whole least rate, and the shards of a failed server wake their subjects faster while callers leave no room. The effect on callers' latency was not measured.
A backlog in every shard goes as before, so 100,000 timers with no room still take longer than in that earlier release.

**Test.** `node.TestTheShardsThatHaveABacklogShareTheSitesLeastRate`.
It first replaced `replica.TestABacklogWithNoRoomEndsAsSoonAsInEarlierReleases`, and a model's review found it less strict. That test is back, and is expected to fail:
it could pass only with the higher least rate, which doubled to quadrupled callers' p99. Nothing is lost meanwhile, and timers fire late.
