# A tractor's waiting calls went out inside a longer `Retry-After`

**Found by** a model's test run on real processes. One call was told to wait 3 s, and another, a second later, 120 s. Fifty that were owed in between all went out after the 3 s.

**Cause.** A try read the end of the wait once, [so that it could not starve](a-dead-target-on-a-tractor.md).

**Fix.** It follows the wait that it found for as long as that is lengthened, which only calls that were already under way can do. It still ignores one that begins after that has ended.

**Cost.** None.

**Test.** `edge.TestATractorsWaitingCallsHeedALongerWaitThatComesMeanwhile`.
