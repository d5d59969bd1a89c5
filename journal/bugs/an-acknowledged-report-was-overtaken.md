# An acknowledged report was overtaken, so a key was freed or work ordered again

- **Found by** a reading of the code, and then a model's test runs on real processes.
- **How it showed.** `FAILED` waited behind a backlog of messages. If the call was then refused, its chosen key was freed, and a second action ran under it. If the call's answer was lost, a check closed the key, and the work was ordered again.
- **Cause.** A call's outcome always went ahead of the inbox. Findings and releases waited only for what was in the page that the host had read.
- **Fix.** The host [surveys the whole inbox](../order-of-inputs.md). An outcome, a finding, a check or a release waits for the earlier items on its own commitment.
  That needs no format, but a wake can be lost, and a tractor has only the front of its inbox. So from format 6 the shard has the last word, while such a report waits:
  it frees no key, confirms no call, and refuses a server's or a worker's step that would end the release. A tractor that has left the release behind calls the commitment off when it takes the `FAILED`.
- **Cost.** Such an outcome is only in memory for as long as the backlog takes. A waiting report has one more row, and a refused step costs a load.
- **What failed.** The shard first scanned its index of waiting items, which its tests forbid for that table.
- **Tests.** `host.TestACallsAnswerFollowsAReportThatWaitsBehindABacklog`, `host.TestAFindingFollowsAReportThatWaitsBehindABacklog`, `host.TestACallsAnswerFollowsAReportWhoseWakeWasLost`, `host.TestAHandOverHandsNothingBackAheadOfAReport`,
  `shard.TestNoServerEndsAReleaseAheadOfItsReport`, `shard.TestATractorsStepFreesNoKeyAheadOfAReport`, `shard.TestATractorCallsNoMoreAheadOfAReport`, `edge.TestATractorThatClosedAKeyOfflineHeedsTheFailureThatItsSiteHeld`.
