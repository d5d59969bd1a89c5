# The console lost clicks on its pager

**Found** by a model that used the console in a real browser. At ten steps a second, 3 of 10 clicks on Older did nothing.

**Cause.** Each draw made new buttons, and a browser drops a click whose button goes while it is held down.

**Fix.** The pager keeps its buttons, which look up the page when they are pressed.

**Cost.** None.

**Test.** `test.TestConsolePagesFromTheEntriesThatItShows`, in a browser.
