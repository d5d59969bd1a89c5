# The sweep freed a key that a stale step had left used

**Found** by a model that set out to break [the sweep after an abandonment](an-abandonment-forgot-who-held-keys.md), on real processes. It was never released.
A lift expired on an offline tractor, while a server ran it in steps that were then lost. The next sweep freed its key, and the crane got it again.

**Cause.** The shard drops such a step's unclaim on purpose, and records nothing of that. The sweep went by the settlement alone.

**Fix.** The sweep leaves a key as it is if a stale step opened its commitment, or if its subject has a tractor. A settlement has no position, so the step that made it cannot be told more exactly.

**Cost.** One more query for each freed key. A key that such a subject rightly freed stays held, if the abandonment lost that, as in version 5.

**Left.** Servers know a docked or replaced tractor only until they all restart. After that, a commitment that was opened earlier, and only cancelled by a stale step, still has its key freed. That needs a mark in its row.

**Test.** `edge.TestAKeyThatAStaleStepLeftUsedOutlastsTheNextAbandonment`.
Its first form passed without the fix, since its lift never expired on board. It now cancels the lift by a handler.
