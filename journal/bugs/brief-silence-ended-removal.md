# A brief silence ended a removal

**Found by** a model's test run on real processes.

**How it showed.** One link stalled for 2 s. The removal completed while the server had an action under way, which was in doubt once it was switched off.

**Cause.** The planner took a server that it did not hear at that moment for gone.

**Fix.** It must have been silent for the 30 s after which its replicas would be rebuilt.

**Cost.** The removal of a server that has just died takes 30 s at least.

**Test.** `placement.TestABriefSilenceEndsNoRemoval`.
