# Two slow calls fill a window that is long out of date

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

**Found by** a model's test run on real processes. A target asked for one wait of a second. Some 40 s later two calls took 70 s each, and another subject's quick call waited 69 s with a clean status. Version 3 does the same.

**Cause.** A breaker closes with a window of two, and only successes widen it.

**Not fixed**, and no fix was tried. Making the window whole after a calm spell would end this. But a weak target whose work comes in bursts would then get up to 1,024 calls at each burst, and those that time out are in doubt.
The window that it keeps between bursts prevents that.

**Test.** `host.TestTwoSlowCallsHoldUpNoOtherLongAfterAnOutage` is expected to fail.
