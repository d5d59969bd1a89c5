# A discard made the site forget a retired subject's queued request

**Found** by a model's check of clients' records, on real processes. A request was queued, and its subject retired first. Its lookup said `retired` until an operator discarded the parked item, and then `not_found`.

**Cause.** A retired subject takes no step, so the parked row was the request's only record.

**Fix.** From format 6 the discard leaves a row with the request's id.

**Cost.** That row stays with the tombstone. Nothing is queued for a retired subject, so there are no more than its inbox held.

**Test.** `shard.TestADiscardKeepsTheOutcomeOfARetiredSubjectsRequest`.
