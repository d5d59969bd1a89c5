# A claim behind another was never sent

**Found by** a seeded day that chose old keys again, on a site that had not finished its upgrade. Two commitments waited for their keys for good, and the status was well.

**Cause.** A courier is [handed each new claim](../claims-in-batches.md), and forgets its queue unread unless it hears that more has joined it. Starting a trip cleared that note, as it may when the trip reads the queue.
So when a claim could not join a batch, whatever had already come behind it waited for the next leader. That is every claim before the finish, and any during a backup's hold. No release had the fault.

**Fix.** A trip that reads nothing keeps the note.

**Test.** `archiver.TestAClaimBehindOneThatGoesByItselfIsDelivered`.
