# A request that was sent as a restored site started ended unknown

Nothing was lost or repeated, and the answer was true.

**Found** by `test.TestARestoredSiteSavesWithOneFounderMissing`, under the race detector on an overloaded machine: 3 of 23 runs. A Go client that outlived a restore sent a new request as the servers started.
It was told that an earlier attempt may have run, and that its id was from before the restore. For a while that test stepped round the bug with a wait.

**Cause.** Only the first founder has the restored folder. The others take callers before they have the site's map, and so tell no era. The client made its id under the first.
A definite refusal would teach it the new era, but an attempt that a stall leaves unanswered pins the id. `client.TestARequestThatIsSentAsARestoredSiteStartsIsSaved` plays that in memory, and got the same words.

| Fix | Verdict |
| --- | --- |
| Hold a request while no link has told an era. | Not whole. A link to the earlier site may have told one, and still be open. |
| Leave the request in its link's queue until the server has the map. | It would wait there for seconds, though another server has the map, and end with no reason. |
| Send no request to a server that says it has no map. | Chosen. Such a server refuses them all, so the client gives that refusal itself, and goes on as after any other. Reads and operators' calls still reach it. |

It costs a comparison for each attempt. With the wait taken out, under the race detector and four runs at once on two cores, the first test passed 46 runs of 46. Beside it, without the fix, it failed 3 of 46.

**The TypeScript and Python clients** lack the fault, by their code. Their ids are UUIDv7s, so the clock dates a request, and not what a server has told.

**What is left.** A tractor, or a server that forwards to another site, may tell no era for the subject and still run the request, so the client must send it. If that site was restored and the first attempt gets no answer, the end is `unknown`, which is true.

**Tests that changed.** The stand-in servers of the client's tests told no era, which no working server does. They now tell the first. The test of dates from the clock uses stand-ins for tractors instead, with the same assertion.
