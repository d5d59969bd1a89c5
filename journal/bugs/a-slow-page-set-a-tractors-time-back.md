# One slow answer set a tractor's time back

- **Found by** a model's test run on real processes.
- **How it showed.** The last page of the inbox before a lane took 13 s. Punctual work was then doubted for a late report, and a `Retry-After` of 30 s ended after 16.5 s.
- **Cause.** A tractor had two estimates of the site's time. Reports and waits were dated by one that took a page's time for the time of its arrival, and judged by the other.
- **Fix.** There is one clock. A slow answer keeps its bounds, and now also its allowance for drift. The time on a page goes into that clock, and only from a server of version 4, which gives no bounds.
- **Cost.** A start's first action waits for a server that knows the site's time.
- **Test.** `edge.TestASlowPageBeforeALaneDoesNotSetTheSitesTimeBack`.
