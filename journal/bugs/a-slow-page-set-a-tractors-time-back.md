# One slow answer set a tractor's time back

- **Found by** a model's test run on real processes.
- **How it showed.** The last page of the inbox before a lane took 13 s. Punctual work was then doubted for a late report, and a `Retry-After` of 30 s ended after 16.5 s.
- **Cause.** A tractor had two estimates of the site's time. Reports and waits were dated by one that took a page's time for the time of its arrival, and judged by the other.
- **Fix.** There is one clock. A slow answer keeps its bounds, and now also its allowance for drift. The time on a page passes the same guard, and counts only from a server that gives no bounds.
- **Cost.** None.
- **What failed.** At first no action started until the site had given bounds. A tractor that rebooted after an abandonment then started none, as an older test showed.
- **Test.** `edge.TestASlowPageBeforeALaneDoesNotSetTheSitesTimeBack`.
