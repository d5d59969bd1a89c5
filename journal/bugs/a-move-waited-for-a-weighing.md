# A move waited 30 s for an encoder that hung in the background

**Found** by a model's test run on real processes.

**Cause.** The weigher takes a subject's turn, but was no member of its table's crew. The watch looks for a waiting move, and a stop hurries turns, only among those.

**Fix.** It is a member for that turn. The move then took 1 s, and not 28.

**Cost.** None.

**Test.** `host.TestAMoveWaitsLittleForAnEncoderThatHangsAsItIsWeighed`.
