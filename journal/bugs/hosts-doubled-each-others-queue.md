# Hosts doubled each other's queue

**Found by** a model's count of how near the executor's tests come to their limits. `executor.TestUnevenCallsDoNotHideAQueue` reached 9.2 s of its 10.

**Cause.** A host that others' queue had pushed down took that for the usual time, allowed twice as much, and pushed them down in turn, up to the timeout's bound.
And a measurement never began again, so a host could keep an old result while the queue crept up to six times that. It then took the target for a changed one, and raised that bound too.

**Fix.** Beyond the usual time, a host allows only the first usual time, or half of the present one if that is more. Each measurement starts afresh.

| On fake time | Runs | The longest call: median, and worst | Calls behind, at 15 a second, as a target with no queue goes from 0.8 s to 4 s |
| --- | --- | --- | --- |
| Before | 2,000 | 5.6 and 9.2 s | 1,017 |
| A lower bound for the timeout, by the calls' spread | 2,000 | 5.5 and 9.0 s | |
| Only fresh measurements | 1,000 | 5.9 and 9.0 s | 1,017 |
| Only a third more | 3,000 | 3.9 and 9.9 s | |
| Both: "Try allowing a third more than a usual time that has risen" | 3,000 | 4.1 and 5.3 s | 2,258 |
| That, but doubling while calls take their usual time | 1,500 | 5.3 and 9.2 s | 2,258 |
| Both, with half more. Chosen. | 2,500 | 4.5 and 7.1 s | 1,306 |

**Cost.** A target that becomes up to six times slower gets its calls back later. In ten such cases, the backlog was 1.1 to 2.1 times as large.

**Test.** `executor.TestAUsualTimeThatHasRisenIsNotDoubledByAQueue`. Fresh measurements show only in the worst of many runs, and have no test of their own.
