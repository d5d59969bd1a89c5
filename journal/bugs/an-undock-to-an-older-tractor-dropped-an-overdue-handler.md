# An undock to an older tractor dropped an overdue handler

**Found by** a model's test run on real processes. A docked subject was moved to its tractor, of version 3, while a late outcome's overdue handler of 4 s ran. That handler never ran, for 3 subjects of 3.

**Cause.** The move cut the handler short, and it was [put off](a-stop-dropped-overdue-handlers.md). A tractor before version 4 does not know of that, and its retry of the outcome handler clears the mark.

**Fix.** A move to such a tractor cuts no handler short.

**Cost.** That move waits for each handler ahead of it, for up to 30 s if one hangs. A host that finds a move behind a slow handler makes one more query.

**Left.** A handler that is put off for another cause just before the undock, as when the outcome handler in its step hangs, is still dropped. Its retry joins the inbox behind the move.
Letting it pass the move was not tried: a host takes its inbox in order, and only the step that takes the retry may run the handler again, so the shard's rules would have to change. Keeping it from the tractor would hold back the outcome handler until the subject next docks.

**Tests.** `host.TestAnUndockToAnOlderTractorLetsAnOverdueHandlerEnd`. `host.TestAnUndockToAnOlderTractorWaitsForAnOverdueHandlerThatWasPutOff` is expected to fail.

Servers now refuse such tractors; see [tractors before version 4](../tractors-before-version-4.md).
