# Go's client resent an action past its guard

**Found** by a model's test runs on real processes. A crane lifted twice under one key, and the commitment was fulfilled. Once the crane had reset an HTTP/2 stream with `PROTOCOL_ERROR`. Once `Do` had sent a note to another service meanwhile.

**Cause.** The guard left HTTP/2 alone, in the belief that it resends only what a server has refused. And it counted all of a call's answers together, so the note's answer passed for the action's.

**Fix and cost.** See [Sending a call once](../sending-once.md).

**Tests.** `conformance.TestNoCallIsSentTwiceAndOneThatSentNothingIsNotInDoubt`, `tessel.TestASideRequestLeavesTheActionGuarded`.
