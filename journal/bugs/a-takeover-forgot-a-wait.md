# A takeover forgot a `Retry-After`

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor's call was told to wait 30 s. The tractor was stopped with no link, taken over and linked again, and a server made the call after 9 s. A lapse, or a takeover of a dead tractor, did the same.
- **Cause.** The report that the shard makes of a rejected hand-back left out its `not_before`. In the other two cases no step has the wait, since the tractor keeps its release.
- **Fix.** From batch format 4, the report has the wait.
- **Left.** The other two cases, and a rejected doubt that has a wait. No fix was tried. A linked tractor would have to save a step for each wait, which keeping the release was made to avoid. The call is early, and does not repeat an effect.
- **Cost.** None.
- **Tests.** `shard.TestARejectedHandBackPassesOnItsWait`. `edge.TestTheWaitThatATargetAsksForOutlastsATakeover` is expected to fail.
