# An operator's move waited 30 s for a hung handler

**Found** by a model's test run on real processes. The manual says one second.

**Cause.** An operator's move is an item in the inbox, which a turn that is stuck cannot read. Only a drain hurried the turn.

**Fix.** If a subject is woken while one call holds its turn, the watch reads its inbox, and hurries the turn if a move is there.

The first fix read one page, and spared an item ahead of a move that might lead back to the same host, for fear that it would stay parked. But any hand-over makes a subject's retries due.

**Cost.** One reading of the inbox for each such turn, and a look at its end every half second.

**Test.** `host.TestAnOperatorsMoveWaitsLittleForAHungHandler`, `host.TestAMoveToAnyServerWaitsLittleBehindAHungTimer`, `host.TestAMoveBehindALongInboxWaitsLittleForAHungHandler`.
