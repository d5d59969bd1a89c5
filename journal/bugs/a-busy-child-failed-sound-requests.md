# Requests that waited for a busy child were refused as hung

**Found by** a model's test run on real processes.

**How it showed.** One worker got 200 requests whose handlers took 300 ms. Half of those, and all of twenty instant ones, were refused for good as `handler_hung`.

**Cause.** Calls queued in the child's pipe without bound, and the host's 30 s for a handler included that wait.

**Fix.** The host no longer gives up an app's handler, except for a hand-over. The child's own watch does, and it counts only silence.
The child has 256 calls at most, and 16 while its answers are slow. A request that finds no place within 10 s is refused as `unavailable`.

**What failed, or was not taken.** A deadline on calls that are already in the pipe would leave the child working only for callers who have gone. One on replays would make them all start over.
The first fix, "Bound what an app's children are given, and isolate deadly calls", always allowed 16. That starved a quick child.
These are thousands of steps a second on 32 cores, each in turn with the code before, from `tessel bench --local --subjects 50000 --warmup 2s --duration 8s --concurrency 1024 --app sdk/typescript/test/apps/bench.ts`:

| Calls in the child | Three runs | With no bound |
| --- | --- | --- |
| 16 | 65, 65, 61 | 101, 93, 104 |
| 256, or 16 if slow | 110, 109, 112 | 108, 110, 113 |

**Cost.** A burst of 256 slow requests still gets in whole, and others wait for it. The status still names a call that has waited 10 s as one that may hang.

**Tests.** `host.TestAWaitForAnAppsChildIsNoHang`, `child.TestRequestsThatFindNoPlaceAreRefusedForNow`.
