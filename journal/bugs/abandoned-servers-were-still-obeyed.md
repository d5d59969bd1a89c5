# Those who knew of an abandonment still worked for the abandoned servers

**Found by** a model's reading of the code, and then shown in memory. Two of three servers are only cut off, and an operator abandons them. They are a majority, so they go on.
A client, a tractor and a worker that had worked with the survivor then lost it, reached the other two, and saved steps there.

**Cause.** Each went by the servers that it heard at that moment, and forgot the abandonment with the last server that told of it.

**Fix.** Each remembers the time of the last abandonment, by the site's id, and does not use a server that tells an earlier one. A worker also needs the shard to have fewer forcings there, so that a leader whose disk is slow to store the list is not shunned.

| Option | Why not |
| --- | --- |
| Have the worker tell the servers, so that they yield | A worker's word could then stop a site. |
| Keep the knowledge on a tractor's disk | An operator may choose the abandoned history after all, and would then have to empty each tractor. |
| End a Go client's link, as a tractor's is | Every sound server hears a moment after the first, and its calls would all end unknown. |

**Left.** The abandoned servers themselves cannot tell a survivor that was forced from one that is dead, so they go on for whoever has not heard. HTTP carries no such time.

**Tests.** `edge.TestATractorThatKnowsOfAnAbandonmentRefusesTheAbandonedServers`, `edge.TestAClientThatKnowsOfAnAbandonmentRefusesTheAbandonedServers`, `edge.TestAWorkerThatKnowsOfAnAbandonmentSavesNothingOnTheAbandonedServers`.
