# A decoder that hangs at a start leaves no standbys

**Found by** a model, which noted it in [the design for deadly states](../deadly-states.md). It is open, and no attempt at a fix is on record.

**How it shows.** In a test, a kind's decoder hangs on one stored standby as its server starts. That server then follows no other subject either, so a failover to it is slower.

**Cause.** A server decodes its stored standbys before it follows any shard, and waits for each decoder without a bound.

**Test.** `host.TestAStoredStandbyWhoseDecoderHangsCostsNoOtherStandby` is expected to fail.
