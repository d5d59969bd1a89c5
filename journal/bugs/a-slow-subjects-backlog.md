# A slow subject's backlog held up its stream, and ended as `unknown`

**Found by** a model's reading of [what overload showed](../overload.md), and shown by tests.

**How it showed.** Behind 20,000 requests for a subject that saves 5,000 a second, another subject's request on the same client waited 1.9 s. Of 300 requests at once for a handler of 100 ms, the last ran after 30 s, though a server says `unknown` after 5.

**Causes.** A server reads a busy stream only as it answers it, and the client sent in order of arrival. A host kept each request for up to a minute, whatever was ahead of it.

**Fix.** Once a link has 1,024 attempts under way, the Go client lets each subject add 1,024, and keeps the rest in a queue of that subject's own.
After three slow steps in a row, a subject refuses as `overloaded` the requests that have waited 3 s, unless they have `queue_seconds`. Other waits, as for a load or one long handler, keep their minute.
On real processes, 34 of the 300 are now saved and 266 refused, all within 3.4 s.

**Cost.** On a busy link the client updates a map for each request, and a host reads its clock for each batch. Neither was timed. One client has at most 2,048 requests under way for one subject. A refused request loses its place in line.

**Tests.** `client.TestASubjectWithABacklogHoldsUpNoOtherOnItsStream`, `client.TestASubjectsBacklogEndsAtItsDeadlineAndOutlastsItsServer`, `host.TestASlowSubjectRefusesItsBacklogBeforeItsServerGivesUp`.

**What failed.** The first try dated requests by the host's sweep, which comes every 5 s, so it refused them too late.

**Not taken.** Refusing on arrival, by a predicted wait, would also turn away the retry that only comes for its result.

**Left.** A stream of your own gets no such fairness, since a server cannot reorder what it has not read.

## Several slow subjects

Each had its own 1,024, so 40 of them filled the stream again. Those with a backlog now share 1,024, and each has at least 8. The cost is that a few busy subjects get fewer requests under way from one client, which was not timed.
Many hundreds of slow subjects still slow a stream, as any overload does. `client.TestSeveralSubjectsWithBacklogsHoldUpNoOtherOnTheirStream` failed before.
