# An outcome that retired its subject stranded earlier messages

- **Found by** a reading of the code, and then a model's test run on real processes.
- **How it showed.** A job had 100 messages in its inbox when its last lift ended. About 45 were applied, and the rest were parked as `retired`.
- **Cause.** The shard took all that was left in the inbox to be later than the last step's input. But outcomes, findings and chores pass the inbox, and so does a request if a wake is lost.
- **Fix.** Before it submits such a step, the host asks the shard whether the inbox is empty. If not, it drops the step, takes what the inbox holds, and decides the input again. It does that once, so later mail cannot put the retirement off for ever.
- **Cost.** One read for each such retirement. With mail waiting, also a load and a second run of the handler. Meanwhile the outcome is only in memory, so a crash puts the commitment in doubt, and its deadline may pass.
- **Not built.** A refusal by the shard would save the read, but would need a new field, and would protect nothing until an upgrade's finish.
- **Tests.** `host.TestARetirementFollowsTheMailThatCameBeforeItsInput`, `host.TestARetirementStrandsNoMailWhoseWakeWasLost`. `host.TestLaterMailDoesNotPutARetirementOffForEver` guards the fix, and passed before it.
