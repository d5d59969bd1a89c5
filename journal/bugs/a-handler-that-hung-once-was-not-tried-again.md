# A handler that hung once was not tried again

**Found by** a model's reading of the code.

**How it showed.** A timer whose handler met one stall of 30 s stayed parked until its subject moved or an operator asked. A recurring timer ended there.

**Cause.** Each try of a hung handler costs its host a goroutine, so there was none.

**Fix.** An item whose last failure was not a hang gets one more try, after two minutes, as an outcome handler already did.

**Cost.** A handler that always hangs costs two goroutines for each item, and holds its subject twice.

**Test.** `node.TestATimerWhoseHandlerHungOnceIsTriedAgain`. `host.TestAHungHandlerIsNamedAndThenLeftBehind` had required no second try, and now requires exactly one.
