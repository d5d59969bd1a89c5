# A state with two halves of a slice lost its snapshots

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A state held `route[:1]` and `route[1:]`. It had had snapshots, and now got none.

**Cause.** [Keeping capacity](capacity-in-snapshots.md) gave up where one slice's room reached into another. That was meant to be rare, and is ordinary Go.

**Fix.** A patch moves such a slice, or a pointer to a whole element, back into that room.

**Cost.** A tractor of an earlier version passes such a snapshot over.

**Test.** `TestWhatLiesInASlicesRoomIsThereAgain` appends at random to both copies of 500 layouts.
