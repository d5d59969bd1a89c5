# A lookup asked the wrong worker

**Found by** a model that tried to break an earlier fix, on real processes.

**How it showed.** A new subject's first request was in its handler on one worker when another joined. A lookup said `not_found`, and the request was then saved.

**Cause.** With no holder, the lookup asked the host that would be chosen now, which need not be the one that was chosen then.

**Fix.** It asks every host that is heard and runs the kind, all at once.

**Cost.** A question to each such host, for a lookup of an unknown id whose subject has no holder. Any of them that is heard and does not answer makes it `unavailable`.

**Test.** `TestALookupFindsARequestThatWasRoutedBeforeAWorkerJoined`.
