# A halt was cancelled by a key that rejected steps had closed

**Found** by a model's test run on real processes. In a lane, a halt was repeated until a check closed its key, and went on under a fresh one. The lease lapsed, so those steps were rejected. The halt was then sent under the first key, refused, and cancelled.

**Cause.** A host suspects a closed key only after eight saved repeats. An action that starts offline saves none until it syncs.

**Fix.** From format 6, the shard counts on the commitment the keys that rejected steps used or may have closed. A refusal under one of those leads to a check, and so to the next key. Past them a refusal is final.
Two other ways were weighed on paper. Checking after every refusal never ends if the target really refuses. Passing the closed keys through the inbox loses a race, since a halt waits for no inbox.

**Cost.** Up to two refused calls and a check for each such key. It waits for the finish.

**Test.** `edge.TestAKeyThatRejectedStepsClosedCancelsNoHalt`.
