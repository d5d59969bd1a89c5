# A linked tractor that got its subject back could be said to have stopped

**Found by** a model's test run on real processes, which checked [the fix for a second takeover](a-second-takeover-vouched-for-a-linked-tractor.md).

**How it showed.** A tractor in a slow call was taken over, and given the subject back. `takeover --stopped` was then accepted, and a server started the next action beside the tractor's.

**Cause.** A tractor that waits for an earlier run was excused, since a wiped one waits for its dead self. Here the earlier run was in the same live process.

**Fix.** The shard's leader lists each run that the subject waits for whose very process it hears, and the gateway refuses if there is one.

**What failed.** Comparing those runs with the holder's boot id. Another run on real processes passed that by one more takeover, or through a spare tractor.

**Cost.** One more query for such a takeover.

**Test.** `edge.TestNobodyCanVouchForALinkedTractorThatWasGivenItsSubjectBack` failed without the fix.
