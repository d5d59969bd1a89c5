# A burst of messages never crossed a slow line between sites

**Found** by a model's test run on real processes, with two sites of three behind one line of 64 KB a second. Of 60 messages of 20 KB, at most one had arrived after 111 s, with 9,400 dials. The line needs 19 s.

**Cause.** A guest's links had the patience of a local network. A full line delays or drops packets, so a link fell silent after 350 ms, which is under two of TCP's retransmissions.
Its half-sent frame was sent again from the start. Those repeats, the redials and brisk heartbeats kept the line full.

**Fix.** A worker or guest counts the links that stall while they are young or backed up. From the second on, it asks for twice the patience each time, up to 32 times, with fewer heartbeats and dials.
The server agrees in its hello. After 20 calm seconds the link is replaced by a prompt one.

A fixed long patience for guests was the other way, and was not built. It would have slowed every failover that another site sees, on good lines too.

| Line, on real processes (one run each) | Messages | The line needs | They took |
| --- | --- | --- | --- |
| 64 KB/s, a queue of 50 or 200 ms | 60 of 20 KB | 19 s | 30 s |
| 50 KB/s | 60 of 20 KB | 24 s | 41 s |
| 64 KB/s | 6 of 200 KB | 19 s | 51 s |

They were counted every 10 s.

**Cost.** A worker or guest whose line has just been stalling is found silent after up to 11 s. A server of version 5 gives no slack.

**Tests.** `node.TestABurstOfMessagesCrossesASlowLineBetweenSites`, `transport.TestAWorkersLinkHasSlackOnlyWhileItsLineKeepsStalling`.
