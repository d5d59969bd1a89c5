# A dock after a power cut forgot a `Retry-After`

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

**Found by** a model's test run on real processes. A tractor's call was told to wait 25 s. The tractor was killed, started and docked, and the server sent the call again after 5 s.

**Cause.** The wait [outlasted the cut](a-power-cut-forgets-a-retry-after.md) only in the tractor's own file. No step had it, so the next host did not know of it.

**Fix.** The step that puts the cut's releases in doubt gives each its action's wait, as `not_before`. The server now calls after 25.5 s.
Setting it on the next release instead would miss a dock that comes before that.

**Cost.** Those commitments are released after the wait, and not during it. They already needed a link then, to confirm that no ruling waits.

**Left.** A dock that was asked for while the tractor was off still loses the wait, since the subject leaves before the tractor records those doubts. No fix was tried.
The hand-over would have to carry a wait for a commitment that it does not change. A takeover cannot know of the wait at all.

**Tests.** `edge.TestTheWaitThatATargetAsksForOutlastsADockAfterAPowerCut`. `edge.TestTheWaitThatATargetAsksForOutlastsADockDuringAPowerCut` is expected to fail.
