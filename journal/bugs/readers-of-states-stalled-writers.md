# Readers of states stalled writers

**Found by** a model's test run on real processes.

**How it showed.** With 120 readers of TypeScript states, other subjects' median step went from under 10 ms to over 1.5 s.

**Cause.** Each reader had a replay of its own, bounded only by shard. Their turns of 100 ms queued with decisions in one child.

**Fix.** Readers of one subject share a read that begins after they came. A host builds eight states at once, and readers that get no turn are refused as `overloaded`.
All readers together have one call in an app's child, which gives way after 20 ms.

**What failed, or was not taken.** A child for readers alone would spare steps even those 20 ms, for 95 MB more on every host.

**Cost.** Fewer states are built each second on a host with many cores, and an app's replays for readers are slower.

**Tests.** `node.TestACrowdOfReadersSharesAFewBuilds`, `child.TestAStepWaitsForOneShortTurnOfAllItsHostsReaders`.
