# The console changed users' text

**Found** by a model that used the console in a real browser. Two spaces in a container's number showed as one, and text that is not JSON showed as base64.

**Cause.** Only non-ASCII strings were in elements that keep white space. Bytes were never tried as text.

**Fix.** All code keeps its white space. Valid UTF-8 with no binary control characters shows as text.

**Cost.** None.

**Test.** `test.TestConsoleShowsTextAsItWasSent`, in a browser.
