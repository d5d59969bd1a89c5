# A quoted `Idempotency-Key` ran twice with a tractor of the first release

**Found** by a model's test run on real processes. A request went to a server with `Idempotency-Key: "lift-1"`, and was retried on board. It ran twice, and so did its action.

**Cause.** The server takes the quotes off. The first release keeps them, so one header made two ids.

**Fix.** A server already looked the quoted form up. The answer now also says whether the subject's tractor runs the first release: by its run if it holds the subject,
and by its last link if it is docked. The server then keeps the quotes too, unless the bare form has run.

A tractor that has only been reported as silent has no version, and must not pass for one of the first release.

**Cost.** A second lookup for such a request. `GetOutcome` finds it under the quoted id, as on that tractor.

**Left.** The site cannot know what an unheard tractor runs. If one is upgraded while it is offline, or is docked and has not linked since the servers started, the two ends can
differ until it links. A bare key is the same everywhere.

**Test.** `gateway.TestAKeyKeepsItsQuotesWhileATractorOfTheFirstReleaseWould`.
