# A hand-over waited for a whole turn

**Found by** a model's test run on real processes.

**How it showed.** A pinned subject had 120 timers whose handler took 0.8 s. `SIGTERM` took 62 s and ended as a crash: the pin was lost, and three calls that had succeeded were in doubt.

**Cause.** A hand-over waits in the subject's mail, which only the next turn reads, and a turn takes up to 128 steps. Hurrying it only gave up a single call of over a second.

**Fix.** A turn that is hurried ends after its present step.

**Cost.** One atomic read for each step.

**Test.** `host.TestAHandOverDoesNotWaitForABacklogOfSlowHandlers`.
