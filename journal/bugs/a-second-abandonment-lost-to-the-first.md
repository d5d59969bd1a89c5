# A second abandonment lost to the first

**Found by** a model's test run on real processes. Two of three servers were abandoned, and the third went on alone. It failed, the two were mended, and it was abandoned in its turn. When it came back it never caught up,
and at the next failure its history replaced all that had been saved since.

**Cause.** Neither recovery knew of the other, so both made the log leap to the same stretch of indexes. The longer log won.

**Fix.** Each abandonment has a time, and every server keeps the list of those that it has heard of. A server stores it before it forces a group. Servers whose lists differ ignore each other,
and those with the earlier last time halt, with their data untouched. A forced log also leaps once for each abandonment in the list.

**Cost.** One small file, and up to seven bytes in a presence for each abandonment. The server that halts must be emptied. The two histories are alike but for their times, so a wrong clock [can halt the wrong side](a-clock-that-went-back-lowered-epochs.md), which deletes nothing.

**Tests.** `node.TestASurvivorThatWasAbandonedInItsTurnHalts`. `node.TestAServerThatMissedOneAbandonmentMayOutliveTheNext` passes without the fix too, and guards what it must not break.

**Rejected.** Ordering the two by term, since a history that was given up takes on any higher one. An index from the clock, since a wrong clock would then overwrite steps in silence.
