# A linked tractor that got its subject back could be said to have stopped

**Found by** a model's test run on real processes, which checked [the fix for a second takeover](a-second-takeover-vouched-for-a-linked-tractor.md).

**How it showed.** A tractor in a slow call was taken over, and given the subject back. `takeover --stopped` was then accepted, and a server started the next action beside the tractor's.

**Cause.** A tractor that waits for an earlier run was excused, since a wiped one waits for its dead self. Here the earlier run was in the same live process.

**Fix.** The gateway asks the shard for the tractor's runs, and refuses if another has the holder's boot id.

**Cost.** One more query for such a takeover.

**Test.** `edge.TestNobodyCanVouchForALinkedTractorThatWasGivenItsSubjectBack` failed without the fix.
