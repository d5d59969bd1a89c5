# The TypeScript client forgot earlier attempts

**Found by** a model's test run on real processes.

**How it showed.** A queued request was sent again under its id after a restore, and ran twice. A retry after `OutcomeUnknown` that reached no server threw `Refusal`, though the step was saved.

**Cause.** Each `send` dated its id anew, and began by believing that nothing had run.

**Fix.** As in Go, the client remembers the requests whose results were not final, and `again` says that one may have run. A receipt has `again` too, for another process.
`invalid` and `too_large` now stand after a lost answer, as in Go.

**Cost.** Up to 262,144 remembered ids. A caller that gives `firstSent` gets `OutcomeUnknown` where it got a refusal of one attempt.

**Tests.** `conformance.TestAClientSaysRefusedOnlyIfNoAttemptCanHaveRun` and `TestAClientRemembersWhenItFirstSentAnID`, against both clients.
