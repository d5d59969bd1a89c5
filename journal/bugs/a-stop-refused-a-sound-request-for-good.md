# A tractor's stop refused a sound request for good

**Found by** a model's test run on real processes. A tractor with a call under way got `SIGTERM` during a handler of 2.5 s. The request was journaled as `handler_hung`, so no retry ever ran it.

**Cause.** A handler that was only hurried was recorded as one that hung. A server's hand-over refuses the request before that is saved, but a stopping tractor goes on deciding.

**Fix.** On every host, a caller's request that was hurried is refused as retryable, with no entry.

**Cost.** None.

**Test.** `edge.TestARequestThatATractorsStopCutsShortRunsWhenItIsSentAgain`.
