# A feed that resumed at a busy server got HTTP 429

**Found by** a model's test run on real processes.

**How it showed.** At the limit of connections, a reader with `Last-Event-ID` got a status after which a browser never reconnects.

**Cause.** Only the feed's own handler knew to answer with an event, and the limits of connections and calls come before it.

**Fix.** The one function that writes those refusals knows the rule.

**Cost.** None.

**Test.** `TestAFeedThatResumesPastTheLimitOfConnectionsIsToldByAnEvent`.
