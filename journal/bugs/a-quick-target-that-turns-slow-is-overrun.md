# A quick target that suddenly turns slow is overrun

This is open.

**Found by** a model's test run.

**How it shows.** On fake time, 8 workers go from 10 ms a call to 1 s during a burst. The host has had up to 975 calls there, and the longest takes 50 s, so they would be in doubt. Version 5 gives the same figures in this case and five others.

**Cause.** Calls that take under 0.5 s count as quick, so a quick target may hold that much work in its queue. A call that was sent cannot be taken back.

**Not tried.** A shorter allowance would only raise the slowdown that it takes, and would take each pause of a host or target for a queue. `max_calls` bounds it.

**Test.** `executor.TestAQuickTargetThatTurnsSlowDuringABurstStaysWithinItsTimeout` is expected to fail.
