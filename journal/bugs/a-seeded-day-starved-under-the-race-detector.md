# A seeded day ran out of real time under the race detector

- **Found by** CI, on a machine that other work loaded too (a load of 140 on 32 cores). Seed 1 reached its limit of five minutes.
- **Cause.** Under the race detector that day takes minutes of one core, and it ran beside the sweeps. Its stacks showed it still going, with no goroutine waiting for a lock.
- **Fix.** `.ci/run` runs that package under the race detector by itself. The test's limit, seeds and workload are unchanged.
- **Cost.** CI takes a few minutes longer.
