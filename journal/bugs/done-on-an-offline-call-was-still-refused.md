# `DONE` on a call that started offline was still refused

- **Found by** a model's test run on real processes, which checked [an earlier fix](a-server-refused-done-on-a-call-that-started-offline.md).
- **How it showed.** Just after a takeover, `DONE` got a final `wrong_state`, and the finished work was ordered again. And after two restarts in a lane and a lapse, it got `unavailable` though the tractor was level.
- **Cause.** The shard named its format only for a commitment with a saved release, so the server vouched for nothing before the repeat. The earlier test had waited for that repeat. And a server took any step ahead of the journal for one that had yet to sync, though it had been rejected.
- **Fix.** The shard names its format for any action that starts offline. A `DONE` that the server can vouch for is saved at once, synced or not. Another run's step in the present epoch counts as rejected.
- **Not taken.** Asking the shard whether the step's run has ended would be exact, but a tractor's own API can only ask about a subject.
- **Cost.** Such a commitment is read from the store. `WORKING` or `FAILED` on a rejected call, which settle nothing, can get `unavailable` until the journal has passed that step.
- **Tests.** `edge.TestDoneOnARejectedOfflineCallCountsBeforeTheActionIsRepeated` and `edge.TestDoneOnARejectedOfflineCallCountsThoughItsStepIsAheadOfTheJournal` failed without the fix. `edge.TestDoneThatOvertakesAnOfflineReleaseIsKept`.
  `edge.TestAReportThatOvertakesAnOfflineReleaseIsNotRefusedForGood` had required the wrong refusal of `DONE`. It now requires the same refusals of `FAILED`.
