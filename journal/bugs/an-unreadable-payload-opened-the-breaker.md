# A payload that did not decode opened its action's breaker

**Found** by a model's reading of the code, and shown by the test below: five such commitments held back a sound one of the same action.

**Cause.** The failure counted as a call that was not sent, which is a strike against the target.

**Fix.** It is marked as the payload's own fault. The breaker hears nothing of it, the commitment is tried at its own gaps, and status lists it among the actions that a host cannot perform.

**Cost.** None.

**Test.** `host.TestPayloadsThatDoNotDecodeHoldBackNoOtherCall`.
