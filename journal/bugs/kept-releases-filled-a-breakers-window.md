# Two kept releases shut a tractor's action

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

**Found by** a model's test run on real processes. A tractor's breaker had opened and closed once. It then owed two calls to a crane that was away, and a sound crane's call was not released in 75 s.

**Cause.** A breaker closes with a window of two, and only successes widen it. A release that the tractor keeps held its place in that window, and never succeeded.

**Fix.** From its first try that is not sent, a release no longer counts against the window. It still counts against the action's limit on calls at once. On real processes the sound crane is now called in 0.1 s.

**Cost.** A target that puts calls off and then comes back gets all the kept ones within a second, as it does if the breaker never opened.

**Left.** While the breaker is open, a probe that is kept puts the next off for 30 s. Passing it on at once would release every waiting commitment to a target that has been putting calls in doubt.
That is a case of [dead cranes](one-dead-crane-behind-a-shared-action.md), which a reading of the code found. In memory, a sound crane waits 121 s behind four calls for one that is away.
`edge.TestACraneThatIsAwayHoldsUpNoOtherWhileATractorsBreakerIsOpen` is expected to fail.

**Tests.** `edge.TestCallsThatATractorPutsOffHoldUpNoOtherAfterAnOutage`, `edge.TestCallsThatATractorPutsOffCountAgainstItsCallsAtOnce`.
