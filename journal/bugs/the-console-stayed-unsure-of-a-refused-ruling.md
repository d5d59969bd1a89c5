# The console stayed unsure of a refused ruling

**Found** by a model that used the console in a real browser. A ruling's answer was lost, and another operator ruled otherwise. The repeat was refused, but still "may or may not be saved".

**Cause.** No refusal ended the uncertainty, since most say nothing of an earlier try.

**Fix.** `wrong_state` ends it, because the repeat of a saved ruling succeeds.

**Cost.** None.

**Test.** `test.TestConsoleSaysThatALostRulingWasNotSavedOnceAnotherStands`, in a browser.
