# One dead target stopped a tractor's other calls, and showed nowhere

**Found by** a model's test run on real processes. A linked tractor owed 256 calls to a target that refused connections. A sound target was then never called, the status said that all was well,
and the error was in no log. Nine calls also went out within a `Retry-After` of 120 s.

**Cause.** A tractor keeps a release whose call was not sent. That held one of the 256 slots which all of a subject's actions share, and its result reached no breaker. Heartbeats carried no breakers either.

**Fix.** On a tractor that limit is for each action. A wait that a target asks for puts off the next try of each of that action's releases. Calls that have not been sent for 10 s are logged,
and heartbeats carry them and the open breakers, for the status and for a commitment's wait.

**Not built.** Telling the breaker. An unsent call is also how a performer waits for its crane, and an open breaker would hold back the releases that the tractor needs offline.
For the same reason a try sits out only the wait that it finds. Otherwise a call that is put off again and again would never let another have its turn.

**Cost.** A crash can put 256 releases in doubt for each action. All that waited try at once when a wait ends. A call that is rightly put off for over 10 s shows as a warning, which fails no status.
A heartbeat names four actions at most, in about 120 bytes each.

**Tests.** `edge.TestATargetThatIsDownHoldsUpNoOtherOnATractor`, `edge.TestATargetThatFailsOnATractorIsNamed`, `edge.TestATractorMakesNoCallWithinTheWaitThatItsTargetAskedFor`.
