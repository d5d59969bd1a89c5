# The Go client gave a large report up on its way

**Found by** a model's test run on real processes.

**How it showed.** A report of 500 KB on a link of 100 KB/s was applied, but never acknowledged.

**Cause.** An attempt at a report had 3 s at first, whatever its size.

**Fix.** It gets the same time for its data as a request does. The run on real processes was not repeated.

**Cost.** A large report is slower to leave a server that is cut off from its peers.

**Test.** `client.TestALargeReportCrossesASlowLinkOnce` failed without the fix.
