# A moved subject could not load without the archive

**Found** by a model's black-box run, and then shown on real processes.

**Cause.** The new host offered its standby, whose hash and later entries were in a dropped segment, and offered it again at every try.

**Fix.** A load goes on from a standby only if all that it needs is on the leader. Otherwise it gets the snapshot.

**Cost.** Such a load reads the snapshot and its tail, as one without a standby does. That was not measured.

**Tests.** `store.TestALoadFromAStandbyThatIsInDroppedHistoryGetsTheSnapshot`.
