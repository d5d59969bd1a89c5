# A worker that was busy in bursts failed over as an idle one does

**Found** by CI. `node.TestABusyWorkerIsReplacedLongBeforeItIsSilent` failed about 3 runs in 100, and the earlier release fails it as often. Requests waited 330 to 360 ms, where the limit is 80.

**Cause.** A link is watched closely once 15 frames go out in 250 ms. A server counted its frames. A worker counted the ticks of 10 ms in which it had sent any, so it had to be
sending in 15 ticks of 25. Callers that wait for their answers fall into step, and then 600 requests a second filled too few ticks. Nobody suspected the worker, and it was replaced only once silent.

**Fix.** A worker counts frames too.

**Wrong guesses.** The failure was first seen only after a kill, so the search began with the broken link, and with one request that might have been left behind in the dispatcher.
The logs of a failed run ruled both out: no server had suspected the worker at all. A cut fails likewise.

**Shown** on real processes, with 24 subjects on two workers, each sent a request every 200 ms at the same moment, and one worker frozen. The longest wait was 306, 307 and 325 ms before, and 41, 41 and 49 ms after.

**What failed.** At first one burst was enough. A model's test run, on a loaded machine, sent 60 requests every 5 s whose handlers computed for 20 ms. They held up the first quick heartbeats, and sound workers were fenced:
215 subjects failed over in a minute. A worker's frames now count only after two busy windows in a row, and none failed over in two runs beside that one.

**Cost.** A worker is watched closely only after half a second of work, and is replaced as an idle one until then. After that it can be fenced needlessly if it stalls, as a server can.

**Tests.** `transport.TestAWorkerIsSuspectedByHowMuchItSentAndNotByHowEvenly`, `transport.TestAWorkerThatStallsInOneBurstOfWorkIsNoSuspect`.
