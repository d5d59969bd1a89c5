# A takeover forgot a `Retry-After` that was heard offline

- **Found by** a reading of the code, and then shown in memory: a target that had asked for two minutes was called again after 6 s.
- **Cause.** The wait was in a rejected step's doubt, of which the shard kept nothing. For a call that was put off it was only in the tractor's file of waits, and after a reboot no attempt was left to report it.
- **Fix.** From format 6 a wait can be a report of its own, which names no release. The shard makes one of each rejected wait that has not ended, and a rebooted tractor spools one for each release of its last run.
- **Wrong guess.** The first draft named the rejected step in place of a release. Its position can be that of a later release, whose own report the inbox would then have dropped as a repeat.
- **Left.** Nothing can tell the site of a wait while the tractor stays away.
- **Cost.** One step for each such wait.
- **Tests.** `edge.TestAWaitThatIsHeardOfflineOutlastsATakeover`.
