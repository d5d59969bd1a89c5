# A large request's time on the way was taken from its host's

**Found by** a model's test runs on real processes. In a [burst of 300 large requests](../costly-requests-for-many-subjects.md), up to about ten ended `unknown` after 5 s on a sound link.

**Cause.** A server waits 5 s from when it forwards a request, and the host plans from when it arrives. A link that trickles stops that clock, but one whose busy receiver is slow to take whole frames did not.

**Fix.** A large request bears a fresh reading of its receiver's clock. If that is over 0.7 s old when it arrives, the receiver says that the link is backed up, and the sender's wait begins again.

In ten bursts each, side by side on three real servers of two cores, on a machine with a load of about 200, 21 ended `unknown` after 5 s before, and 2 after. Those 2 were not traced.
In under 5 s, 503 and 179 ended so, presumably as the starved servers lost links and leaders. This does not touch those, and they vary widely: in four more bursts each, one build at a time, they were 49 and 281.

**What failed.** A first test used a link with 200 ms of delay, and its request was given up within a second, with or without the fix.

**Cost.** During such a burst, any request to that host can wait longer before it is given up, as on a slow link. A delay of under 0.7 s still counts against the host.

**Test.** `dispatch.TestALargeRequestsTimeOnTheWayIsNotTakenFromItsHosts`.

**What is left is within the promises.** In six more bursts of 300 appends of 75,000 events, on three real servers that shared two cores, 487 ended `unknown`. A retry under the same id left each saved exactly once, and no refused one had run.
In like runs, each such answer was for a forwarded request that its server did not answer, and the starved servers logged each other as silent.
