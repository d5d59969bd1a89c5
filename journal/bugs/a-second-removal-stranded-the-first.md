# A second removal stranded the first

**Found** by a model's run of fresh seeded days. On days 202587 and 203413 a removal waited for ever.

**Cause.** It was allowed since its room had a second server. That one had no replica yet, so it was allowed to leave too: the check asked only about a server's own replicas.

**Fix.** A removal is refused if it would leave a server that is already leaving with nowhere for its replicas. The refusal names that server and its room. It has no other cost.

**Test.** `placement.TestTheServerThatALeavingOneCountsOnCannotLeaveToo`.
