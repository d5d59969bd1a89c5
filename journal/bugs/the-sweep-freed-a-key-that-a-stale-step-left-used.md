# The sweep freed a key that a stale step had left used

**Found** by a model that set out to break [the sweep after an abandonment](an-abandonment-forgot-who-held-keys.md), on real processes. It was never released.
A lift expired on an offline tractor, while a server ran it in steps that were then lost. The next sweep freed its key, and the crane got it again.

**Cause.** The shard drops such a step's unclaim on purpose, and records nothing of that. The sweep went by the settlement alone.

**The first fix.** The sweep left a key as it is if a stale step opened its commitment, or if its subject had a tractor. That erred both ways.
A key that a tractor's subject rightly freed stayed held. And servers know a docked or replaced tractor only until they all restart, after which a stale cancel's key was freed.

**Fix.** From format 6, [no stale step frees a key](a-stale-step-cancelled-what-lost-steps-ran.md), and the journal's cut says so. For an older cut, the subject's shard reads the entry there, which shows whether a stale chain began.
A mark in the commitment's row was the first plan, but version 5's rows would have lacked it. A leader of version 5 gives no answer, and the first fix then applies.

**Cost.** One more query for each freed key. If a subject had a stale chain at format 5, a key that it rightly freed before stays held when an abandonment loses that.

**Tests.** `edge.TestAKeyThatAStaleStepLeftUsedOutlastsTheNextAbandonment`, `shard.TestOnlyAStaleChainOfFormatFiveLeavesFreedKeysUsed`.
The first one at first passed without the fix, since its lift never expired on board. It now cancels the lift by a handler.
