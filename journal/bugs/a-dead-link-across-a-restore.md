# A request that went down a dead link ends unknown after a restore

**Found** by [tests of restores](../retries-across-restores.md#what-went-wrong-first).

**How it shows.** A client still has a link to a server of the lost site, and sends a new request down it. The restored site refuses the retry as one that may have run, so the caller gets `UNKNOWN`.

## A client that was frozen: fixed

This was first argued to be beyond mending. A model that checked the argument saw a hole. A client leaves a link after 0.4 s of silence, and no real restore is that quick. But it counts silence only while it runs.
On real processes, a client that was frozen through the loss and the restore sent its next request down an old link, and got `UNKNOWN`, though it could have known better.

**Fix.** After a pause of 2 s, a link carries no request until its server has given a reading of its clock from about the end of the pause, or has been heard 0.2 s after it. Just being heard would not do, since old heartbeats wait in the socket.

**Cost.** The first requests after a pause, or a jump of the wall clock, wait up to 0.3 s. Mostly the heartbeats that have gathered end that at once.

**Test.** `client.TestAClientThatWasPausedSendsNothingDownALinkThatDiedMeanwhile`.

## A request just after the loss: no fix

A request that is sent within 0.4 s of the site's last word, or within a shorter pause than 2 s, still goes down the link. The client sees the same if the server ran it and its answer was lost, and the restored site has no record either way.
Sending it as new could run it twice. A probe before each send would only narrow the window, since the site can be lost just after it answers.

**Test.** `backup.TestARequestSentDownALinkToALostServerEndsUnknownAndDoesNotRun`, whose restore takes no time. It replaces `TestARequestSentDownALinkToALostServerRunsOnTheRestoredSite`, which had the same faults and was expected to fail.
That asked for an answer that [no design can give safely](../limits-looked-at-again.md), so the README now has this among its limits.

**A second reader,** a model that wrote neither test, found the faults and timing unchanged. The old test passed on any failure that named the restore. The new one also demands `UNKNOWN`, and that the request left no subject.
It looked for a fix by dates: in the test the request is younger than the restore. But a real restore takes longer than the 0.4 s, so there the request is older, and its date proves nothing.
