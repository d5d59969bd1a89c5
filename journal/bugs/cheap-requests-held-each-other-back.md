# Cheap requests held each other back on full cores

**Found by** a model's runs of `tessel bench --local --server-cores 4 --concurrency 16384`. The peak fell from about 450,000 steps a second to 110,000, and some requests waited 4 to 8 s while most took 10 ms.

**Cause.** The [limit on like requests](../costly-requests-for-many-subjects.md), which came in c7bfba5e. A request counted as a costly one once it had had its place for a millisecond, whatever it was doing.
That included waits for the table's lock and the limit's own, and handing on replies and steps. On full cores a goroutine that waits there also waits for a core, so a dozen cheap requests soon counted at once.
Each subject that they held back asked again every 20 ms, under the same locks, which kept the count up.

**Fix.** A request counts only while it computes: in its handler, in sealing its step, and in encoding its state afterwards. The limits and waits are unchanged.

**On real processes,** on a machine with a load of 50 to 90, so the rates say little:

| | Before | After |
| --- | --- | --- |
| Tries for a place that were held back, in a build that counted them | 40% and 63% | 1%, 2% and 4% |
| p99 of those runs, ms | 786, 1,147 | 391, 725, 350 |
| Three floods of 400 costly requests on servers of two cores: saved within 7 s | 243, 85, 264 | 294, 90, 296 |
| The same: tries that ended `unknown`, with those that the 7 s cut off | 170, 464, 268 | 240, 318, 228 |

The commit that brought the limit gave 33,000 steps a second and a p99 of 2.4 s, and its parent 176,000 and 0.5 s.

**Cost.** Four atomic stores for a request, and only while the host has as many helpers as cores. A costly request does not count until it has handed on what was decided before it.

**Left.** A cheap handler that loses its core, presumably to the collector, still counts until it returns. So a few requests wait a further 20 ms.
A request on trial passes the limit, as before. In a host's first 30 s that is every retry, and there most of the same floods ended `unknown` with either build. That this is why was read from the code, and not traced.

**Wrong guess.** The client's window for each subject, since the load is skewed. That commit and its parent had the same waits.

**Tests.** `host.TestCheapRequestsThatWaitToHandOnTheirStepsHoldBackNoLikeOne` and `host.TestCheapRequestsThatWaitToHandOnRepliesHoldBackNoLikeOne` wait 2 s and 1 s without the fix.

**Not shown to cure** the [long waits after repeated kills](a-busy-subject-ran-its-requests-one-at-a-time.md). With the fix, on a machine with a load of 25 to 50, one run of `bench/failover` with 20 kills fell so far behind that its client refused requests.
One with 10 kills had waits of up to 34 s and no errors. But 72dbc1e, which lacks the limit, then had 65 s and 1,467 errors, so these runs cannot tell the builds apart.
In both, every request was slow, and the servers logged some thousands of trials after a death. That looks like a site which has not caught up when the next kill comes. No cause was traced, so there is no test.

**On an idle machine** the peak was 113,000 to 157,000 steps a second before the fix, and 369,000 to 411,000 after it. Three runs of `bench/failover` on three servers then had longest waits of 1.8, 4.1 and 2.0 s, and no errors, where they had had 13, 1.0 and 2.1 s. That is too few to show a cure.
