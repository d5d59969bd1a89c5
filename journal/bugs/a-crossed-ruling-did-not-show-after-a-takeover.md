# A crossed ruling did not show after a takeover

- **Found by** a model's test run on real processes.
- **How it showed.** A vehicle said `WORKING` in a lane. An operator cancelled its work and took the subject over. When the tractor returned, nothing showed that the work had been under way.
- **Cause.** [The first fix](a-pending-ruling-lapsed-unseen.md) looked only at steps that were saved.
- **Fix.** The shard also looks at word of work in a rejected step, or that a tractor kept beside its steps, if that is later than the acceptance that it has.
- **Cost.** One lookup for each such word, if the inbox has items.
- **Tests.** `edge.TestARulingThatCancelsWorkReportedOnBoardShowsAfterATakeover`, `shard.TestOnlyNewWordOfWorkThatATractorKeptCrossesARuling`.
