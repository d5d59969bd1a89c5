# Requests that waited for a busy child were refused as hung

**Found by** a model's test run on real processes.

**How it showed.** One worker got 200 requests whose handlers took 300 ms. Half of those, and all of twenty instant ones, were refused for good as `handler_hung`.

**Cause.** Calls queued in the child's pipe without bound, and the host's 30 s for a handler included that wait.

**Fix.** The host no longer gives up an app's handler, except for a hand-over. The child's own watch does, and it counts only silence.
The child has 16 calls at most. A decision that finds no place within 10 s is refused as `unavailable`.

**What failed, or was not taken.** A deadline on calls that are already in the pipe would leave the child working only for callers who have gone. One on replays would make them all start over.

**Cost.** A message that is refused so is parked, and tried again. The status still names a call that has waited 10 s as one that may hang.

**Tests.** `host.TestAWaitForAnAppsChildIsNoHang`, `child.TestDecisionsThatFindNoPlaceAreRefusedForNow`.
