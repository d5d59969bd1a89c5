# A restored server passed for a second copy

**How it showed.** While a server of the earlier site still ran, the restored one logged `another process has been heard under this server's name`, and restarted.
That is a fault, though the manual says to stop the earlier site. The alarm is false, and a restored server that restarts before its first copies waits for every founder.

**Cause.** The guard against copies knows lifetimes by server name, and the two sites share their names. An empty founder carried one site's knowledge to the other in two ways.

- Until it had stored a map it heard both sites, and found that they knew different lifetimes of one name.
- If it had joined the earlier site and then gone over, it kept that site's ledger.

**Fix.** The guard listens only to servers that have the same site's map as its own. A server that goes over sets its ledger aside with the rest.

**Wrong guess.** My first test only varied the order of the starts, and passed. In memory a map is stored in no time, so the first way needs a slow disk.

**Tests.** `node.TestARestoredServerIsNotTakenForACopyOfTheEarlierSites` and `node.TestAServerThatGoesOverToTheRestoredSiteLeavesTheOldSitesLifetimesBehind`. Both failed without the fix.
