# A sound spool was called damaged at a start

- **Found by** a model's test run on real processes. Version 5 has it too.
- **How it showed.** After a plain restart in a lane, a tractor refused everything, halts too, until it had a link. No step was lost.
- **Cause.** A frame behind the last sound one shows damage, and any 12 bytes whose checksum fitted passed for one. Padding and spares lie there. Twelve of the letter `d` fit at the offset 8,240,183, and any data fits at one byte in 2³².
- **Fix.** While the last frame's spare is in its place, no later write was flushed, so only a whole frame counts. A header with no data never does.
- **Not taken.** Asking for a whole frame always. A torn frame is the only sign that the damaged one before it was flushed.
- **Cost.** None. The chance remains for the one start after a write that a power cut tore.
- **Tests.** `spool.TestDataThatLooksLikeAHeaderInASpareIsNoDamage`. `spool.TestATornFrameStillShowsDamageToTheOneBefore` guards what was kept.
