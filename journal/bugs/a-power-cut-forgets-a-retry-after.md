# A tractor's power cut forgets a `Retry-After`

**Found by** a model's test run, as a lead. A test in memory shows it: a deduplicated call that was told to wait two minutes is sent again within 30 s of the restart.

**Cause.** A tractor keeps a release whose call was not sent, so no step carries its `not_before`, and the wait is only in memory. The cut puts the release in doubt, and an action that repeats is sent again.

**Fix.** The tractor writes the end of each action's wait to the file `waits`, by the site's clock. After a start, that action's calls sit out the rest.
They are released as usual meanwhile, so they can still start offline. A time over 20 minutes ahead is ignored, as it is in `not_before`.

**Cost.** One small file is replaced after a call that asks for over a second, at most once a second for each length of wait. The saved end is rounded up by up to a second.
The status does not name an action that only sits out such an earlier wait. A cut during the write, or a full disk, still loses the wait.

**Not built.** Handing the release back would save the wait in a step, but the action could then not start offline.

**Test.** `edge.TestTheWaitThatATargetAsksForOutlastsATractorsPowerCut`.
