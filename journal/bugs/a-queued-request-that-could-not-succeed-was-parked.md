# A queued request that could not succeed was parked

**Found by** a model's test run on real processes.

**How it showed.** A queued request to retire failed on a tractor, and was parked. Twenty steps later a routine dock retired the subject.
A queued append whose `after` had settled stayed `QUEUED`, though no try could pass.

**Cause.** The host parked every refusal that was not the handler's own.

**Fix.** A failure as `wrong_state` refuses a queued request, as it does any other. A wait for `upgrade finish` still parks it, so the obstacles to a retirement are now checked before the format.
Messages, timers and outcomes are tried again as before. From format 6, the shard also refuses such a request that an earlier release has parked, in place of its next try.

**Cost.** A queued request to retire no longer waits for a timer or a commitment to end. Its caller must send another.
Before the finish a host cannot tell why a request was parked, so it refuses any parked one that retires.

**Tests.** `host.TestAQueuedRequestThatDoesNotFitItsSubjectsStateIsRefused`, `host.TestBeforeTheFinishNoParkedRequestRetires`, `shard.TestARequestToRetireThatAnEarlierReleaseParkedIsRefusedAtItsNextTry`.
