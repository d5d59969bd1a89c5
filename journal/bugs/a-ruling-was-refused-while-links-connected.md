# A ruling was refused while the link to an upgraded server connected

**Found by** a model's test run on real processes. It came with the fix that sends a ruling's new fields only to an upgraded server. No release had it.

**How it showed.** One server of three was upgraded, and well. 33 of 40 `commitment resolve --report-by` ended with a final "no server in reach runs version 6".

**Cause.** A new client judged by its first usable link. It also always took the first upgraded link, even one that had just failed the call, or a tractor's.

**Fix.** It waits while a server that may be of the site has yet to speak, or an upgraded one is only silent. It chooses among upgraded links as among any.

**Cost.** Where no server is upgraded and one is cut off, the refusal comes up to 3 s later.

**Tests.** `client.TestARulingWaitsForAnUpgradedServerThatIsStillConnecting` failed without the fix. On real processes 40 of 40 are now taken. The silent server and the choice among several have no test of their own.
