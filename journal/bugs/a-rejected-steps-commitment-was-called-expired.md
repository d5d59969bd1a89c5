# A rejected step's commitment was called expired

**Found** in [the record](../the-record-of-version-7.md), on its first run with `keep_history`. An action had started offline in a step that was rejected, and its report contradicted the listed cancel.
The status told the operator to describe that commitment and dismiss the warning. Both were refused as `expired`, though rejected steps stay and listings still had it.

**Cause.** A lookup that finds a rejected step's row also reads the journal at that position, since a faulty tractor could have used the id of a folded commitment. That read failed once the entry had expired.

**Fix.** If the entry has expired, the row is the answer, as it already was in listings. A folded commitment of that id would have gone with its entry.

**Test.** `edge.TestARejectedStepsCommitmentOutlastsTheEntryAtItsPosition`, which fails without the fix.
