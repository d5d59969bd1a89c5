# A seeded day ran out of real time under `nice`

- **Found by** CI. One of the 1,215 long tests failed with a dump of a seeded day's stacks. The log kept only its end, so the seed is not known. It had failed once before on a loaded machine, and I put that down to the load and deleted the log.
- **Cause.** A day has five minutes of real time. The 400 days ran under `nice`, beside 32 processes of the race detector, which leaves each about a tenth of a core. The average day takes 6 s of a core, and the dearest 32 s. So the dearest needed all of the five minutes, and more tests under the race detector kept the crowd there for longer.
- **Shown again.** Seed 169 passes in 32 s alone. Under `nice`, on one core with one busy process, it reaches the limit with the same stacks.
- **Fix.** `.ci/run` runs the days by themselves. The fuzz tests and the installation's demo have limits in real time too, so they also left the crowd. The test's limit, seeds and workload are unchanged. `.ci/split` names its failures again at its end.
- **Cost.** CI takes a few minutes longer.
- **Wrong guess.** [The first fix](a-seeded-day-starved-under-the-race-detector.md) moved only the days under the race detector, and left the same fault in the line above it.
