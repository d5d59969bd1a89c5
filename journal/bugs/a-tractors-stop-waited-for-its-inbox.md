# A tractor's stop waited for its whole inbox

**Found by** a model that tried to break an earlier fix, on real processes. A tractor with 130 queued requests of 0.7 s got `SIGTERM`. It stopped after 62 s, with a finished call and an unsent release in doubt.

**Cause.** The stop and the calls' results wait in the subject's mail, which is read between turns, and a turn is up to 128 steps.

**Fix.** Once a tractor is stopping, each turn is one step.

**Cost.** The same stop now takes 8 s and doubts nothing. What it handed back was still unstarted 45 s after the next start, while the tractor worked through the rest of that inbox.

**Test.** `edge.TestATractorStopsAheadOfALongInbox`. At first it passed without the fix, since the items of an inbox's first page each take a turn anyway.
