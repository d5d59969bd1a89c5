# Large pages, replies and requests never crossed a tractor's slow link

**Found by** a model's test runs on real processes.

**How it showed.** Over a sound link of 200 KB/s, each read on board of a full page ended `offline` after 3 s. Of three requests of 900 KB that a docked tractor forwarded at 60 KB/s,
two were refused as too old at every try. By reading, and then in a test, a small request with a large reply always ended `unknown`.

**Cause.** Each had a fixed time, which left out the answer's bytes, or those of the requests ahead of it.

**Fix.** A read on board waits for as long as its link lasts, since a server answers within 5 s. A forwarded request has time for the largest reply. Large requests take turns to cross. One that has waited 5 s for its turn is refused as `overloaded` unsent, and told when to try again.

Time alone did not help the Go client. It gives up an attempt while nothing arrives on its own connection, and each retry then waited behind the page that it had abandoned.
So a read takes over the same page if that is still on its way, and then asks for the head, which may have moved.

**What failed.** A read that the spool can answer still turns to it after 3 s. For a docked tractor that gave an old head for ever, so only a holder does so now.

The first version held a turn until the request was answered, and dated the next only then. A model's test run showed one that waited 28 s behind other subjects' handlers on a fast link, denied by every lookup, and then ran.
A request is now dated as it comes, and its turn ends once the server has read it, which an empty call behind it shows. The longer wait had also let a request run 30 s after a tractor began to ask about its id; that is refused after 10 s.

**Cost.** Large forwarded requests are a round trip apart. A forwarded request that gets no answer ends `unknown` after 30 s, and not 10.

**Tests.** `edge.TestALargePageIsReadOnBoardOverASlowLink`, `edge.TestAPageThatAnEarlierReadLeftBehindHasThePresentHead`, `edge.TestALargeReplyReachesADockedTractorOverASlowLink`, `edge.TestLargeRequestsThatADockedTractorForwardsTakeTurns`,
`edge.TestALargeForwardDoesNotWaitForOthersHandlers`, `edge.TestARequestThatWaitsLongForTheSitesWordOnItsIDDoesNotRun`.
