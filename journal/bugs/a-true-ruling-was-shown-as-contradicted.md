# A ruling that the vehicle's failure agreed with was shown as contradicted

- **Found by** a model's test run on real processes. It came with [our own fix](a-crossed-ruling-did-not-show-after-a-takeover.md).
- **How it showed.** In a lane a vehicle said `WORKING`, then `FAILED`. The subject was taken over, and an operator rightly cancelled the work. After the sync the status warned that the work had been under way, and another `FAILED` changed nothing.
- **Cause.** The word of work raised the contradiction, and an ending that agreed was no news.
- **Fix.** Such an ending clears it, and the row remembers that, so the order of the two does not matter. A server passes the first one on to the shard. Evidence of another ending is never cleared.
- **Cost.** One more command for the first `FAILED` after a ruling that cancels.
- **Tests.** `edge.TestARulingThatAFailureOnBoardAgreesWithRaisesNoWarningAfterATakeover`, `shard.TestAReportedFailureAnswersWordOfWorkThatCrossedARuling`.
