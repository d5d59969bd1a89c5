# A decoder that hung left no standbys

**Found by** a model, which noted it in [the design for deadly states](../deadly-states.md), and shown by a test in memory.

**How it showed.** A kind's decoder hung on one stored standby as its server started. That server then followed no other subject either, so a failover to it was slower.

**Cause.** One goroutine keeps all standbys, and it waited for each decoder without a bound. It did so for a snapshot from the shard too, so a bound at the start alone would only have put the hang off to that subject's next step.

**Fix.** In both places it waits 10 s, and leaves the decoder behind. The marks that count a death among standbys stay until that returns. Its subject is not tried again meanwhile,
and a kind with two hung loads has no more snapshots decoded, since each may spin on a core.

**Cost.** A goroutine and a timer for each such load, which was not measured. Each hang stops all following for 10 s. After one at a start, the remaining stored standbys are loaded from the shard.

**Left.** An event's `apply` that returned on its own host, and hangs on a standby, still holds up that goroutine. That takes code which is not deterministic, or differs between hosts.

**Tests.** `host.TestAStoredStandbyWhoseDecoderHangsCostsNoOtherStandby` and `host.TestDecodersThatHangAsStandbysAreLoadedHoldUpNoOthersAndStayFew` failed without the fix.
`host.TestAStoredStandbyWhoseDecoderHangsStaysUnderTheMarksUntilItReturns` guards the marks. It was not shown on real processes.
