# A tractor's refusal was final, though the client had servers

**Found by** a model's reading of the code.

**How it showed.** In a test, a Go client was given a tractor and a server. Its calls ended `offline` or `forbidden`, though the server was well.

**Cause.** A tractor passed for one more server of its site. It got a call whenever it was linked first, or the leader had failed an attempt.

**Fix.** A tractor gets a call only while no server of its site is in reach. Its refusal to forward is retried while a server may yet answer, like another site's `unknown_site`.

**Cost.** With servers given and none in reach, a tractor's `forbidden` ends as `unavailable`, at the deadline.

**Tests.** `client.TestATractorsRefusalIsNotFinalBesideServers` failed without the fix. `client.TestOfflineStandsOnceNoServerIsInReach`.
