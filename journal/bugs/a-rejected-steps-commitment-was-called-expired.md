# A rejected step's commitment was called expired, and a report on it stopped its subject

**Found** in [the record](../the-record-of-version-7.md), in two of its first three runs with `keep_history`. An action had started offline in a step that was rejected, and the crane reported it done.

- In one run the status told the operator to describe that commitment and dismiss its contradiction. Both were refused as `expired`, though rejected steps stay and listings still had it.
- In the other, the report waited in the inbox until the entry at the step's position had expired. Each host then asked for the commitment, was refused, and stopped the subject. **It took no step again**, and its inbox and commitments waited for good.

**Cause.** A lookup that finds a rejected step's row also reads the journal at that position, since a faulty tractor could have used the id of a folded commitment. That read failed once the entry had expired.

**Wrong guess.** The second looked like an undock that the site had forgotten, since the subject stayed on a server. The move was only waiting behind the report.

**Fix.** If the entry has expired, the row is the answer, as it already was in listings. A folded commitment of that id would have gone with its entry.

**Test.** `edge.TestARejectedStepsCommitmentOutlastsTheEntryAtItsPosition`, which fails without the fix. Its host takes the report after the expiry.
