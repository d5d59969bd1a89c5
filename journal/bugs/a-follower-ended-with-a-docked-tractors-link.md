# A follower ended when a docked tractor's link dropped

- **Found by** a model's test run on real processes.
- **How it showed.** `client.Follow` and `tessel subject journal -f` on board ended with `offline` after a few seconds without a link. An HTTP follower carried on.
- **Cause.** The client opens a silent stream again, the new one is refused as `offline`, and that ends any call so that a sender can choose to queue.
- **Fix.** A follower that has had a page retries it. One that begins offline still returns at once.
- **Cost.** Such a follower is no longer told of the outage. It goes on retrying, with back-off, until the link is back or its context ends.
- **Test.** `client.TestAFollowerOutlastsADockedTractorsOutage`.
