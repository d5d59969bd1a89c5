# An operator's move waited 30 s for a hung handler

**Found** by a model's test run on real processes. The manual says one second.

**Cause.** An operator's move is an item in the inbox, which a turn that is stuck cannot read. Only a drain hurried the turn.

**Fix.** If a subject is woken while one call holds its turn, the watch reads the first page of its inbox, and hurries the turn if a move is there.
An item that is ahead of the move is then parked until another host has the subject. So a move that may lead back to the same host hurries only if it is first.

**Cost.** A read every half second for each such turn. A move beyond the first page, or one to any server from behind a hung item, still waits the 30 s.

**Test.** `host.TestAnOperatorsMoveWaitsLittleForAHungHandler`.
