# The console called a saved state provisional

**Found** by a model that used the console in a real browser. After a sync, a tractor's console still marked its state so, beside a journal that said saved.

**Cause.** It went by the field that says where the state was read, and not by the count of unsaved entries.

**Fix.** It goes by the count.

**Cost.** None.

**Test.** `test.TestConsoleCallsNoSavedStateProvisional`, in a browser.
