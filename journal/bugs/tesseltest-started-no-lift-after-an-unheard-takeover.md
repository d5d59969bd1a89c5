# In tesseltest, a takeover stopped a lift that a real tractor starts

**Found** by a model that ran `TestRandomDaysGoAlikeInTheRigAndOnATractor` with 300 seeds in place of 48. Seeds 133 and 153 failed.

**How it showed.** A silent tractor was taken over during a drive. A real one knows nothing of that, and starts the lift that was released ahead. The rig did not, so a user's test could pass on a takeover that stops nothing.

**Cause.** The rig asked the site whether the drive was done, and only the tractor knew.

**Fix.** It also goes by what the tractor has yet to report. All 300 seeds then passed, in one run.

**Cost.** None.

**Test.** Two new cases of `tesseltest.TestASilentTractorDoesInTheRigWhatARealOneDoes`. Without the fix both passed on a tractor, and failed in the rig.
