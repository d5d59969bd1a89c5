# A `WORKING` that had waited in the inbox ended a later doubt

- **Found by** a model's test runs on real processes. The vehicle told a server that it was at work, and died. When its tractor's link returned, 25 s later, the doubt ended and a new span of 10 s began.
- **Cause.** Only a report that a tractor had kept was dated. The holder began the span when it took the item.
- **Fix.** From format 6 the shard dates each `WORKING`, and the span counts from then. The inbox holds one for each call, so a later one gives that its date. One out of a rejected step keeps that step's time.
- **Not taken.** A holder could skip a report whose span is over. But it may have read the item just before a new report redated it, and that word would be lost.
- **Left.** The commitment is open for the moment until the shard's alarm fires again. An older tractor ignores the date.
- **Cost.** One more row is written for each `WORKING` that finds another waiting.
- **Tests.** `edge.TestWordThatWaitedInTheInboxCountsFromWhenItWasLastGiven`.

**On servers.** Dating the word there too failed seeded day 345 in CI, and 1 of 16 reruns: work was doubted sooner than a span after its acceptance was recorded. So only a tractor now counts from when it was given.
A server that takes the subject over still gives an old word a whole span.
That cause was at first only inferred. With the change undone and each wait logged, the day failed 16 runs of 48. In all 16, word of the doubted work had waited 1.1 to 5.4 s for its server, against a span of 2 s.
With the change it passed all 48. `edge.TestAServerGivesWordThatWaitedInTheInboxAWholeSpan` fails without it.
