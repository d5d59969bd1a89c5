# CI side by side

CI took 39 minutes on 32 cores, because its steps ran in series and the race step was as long as its slowest package on one thread.

- `.ci/split` builds each package's tests once, and runs each test in a process of its own. The race run of the in-memory packages, about 1,000 tests, then takes
  7 to 8 minutes while it shares the machine with the seed sweeps, the models and the fuzzers.
- Tests of real processes have deadlines in real time, so they run afterwards, a few at once. That stage is as long as the short scenarios in series, about 7 minutes.
  Running those side by side is the next gain.

No check was dropped. Tests that shared a process no longer do under the race detector, which costs little, since it already ran on one thread.
