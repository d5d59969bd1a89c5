# A new Go client sent a large request several times

**Found by** a model's test run on real processes.

**How it showed.** With no fault, 900 KB went to a worker behind a line of 50 KB/s, through a server that did not lead the shard. It ended `unknown` after 46 s. Sent to the leader, it was saved in 37 s.

**Causes.** The call went out before the client's link to the leader was up. That link's coming passed for a change of leader, and the call was resent after 200 ms.
With only that mended, the real run still failed. The forwarding server waits while its own link to the worker is backed up, but the step returns on the leader's link. So it gave up after 23 s, and the client sent a copy.

**Fix.** A request of 50 KB or more that has been sent takes the first leader that it learns of as its own. A third server that has seen the line to be slow allows for the step's crossing. The same run is now saved.

**Cost.** If such a request is lost without a broken link or a suspicion, it is resent up to 42 s later than before.

**Tests.** `client.TestANewClientsLargeRequestStaysWithTheServerThatForwardsIt`, `dispatch.TestAServerThatDoesNotLeadWaitsForAStepToCrossASlowLink`.
