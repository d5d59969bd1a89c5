# A stop dropped the outcomes that waited behind a slow handler

**Found** by a model's test run on real processes. A host got `SIGTERM` while an outcome handler of 9 s ran, or while 100 of 100 ms each waited. Calls that had succeeded were left in doubt, 97 of the 100.

**Cause.** A run that has yielded is fenced 5 s after its last call. Its outcomes are reported by the subject's next turn, and the turn under way neither noticed the yield between steps nor was hurried.

**Fix.** A turn ends after any step once its run is over, and a yield gives a handler a second, as a hand-over does. Counting such outcomes as calls under way would have made a stop wait for hung handlers.

**Cost.** A handler of over a second is given up at any yield, and named until it returns. Its step would have been rejected anyway.

**Test.** `host.TestAYieldReportsTheOutcomesThatWaitBehindHandlers`.
