# A tractor's power cut forgets a `Retry-After`

**Found by** a model's test run, as a lead. A test in memory shows it: a deduplicated call that was told to wait two minutes is sent again within 30 s of the restart.

**Cause.** A tractor keeps a release whose call was not sent, so no step carries its `not_before`, and the wait is only in memory. The cut puts the release in doubt, and an action that repeats is sent again.

**Not fixed**, and no fix was tried, for lack of time. Handing the release back would save the wait, but the action could then not start offline. The spool would need a record of each action's wait.

**Test.** `edge.TestTheWaitThatATargetAsksForOutlastsATractorsPowerCut` is expected to fail.
