# A hand-over swallowed a grant

**The bug.** On seeded day 32 a keyed commitment awaited its key for good, with no release and an empty inbox. The status called its queue stuck, with the reason for a trip that has not ended.

The courier offers a grant to its host, and waits for the answer. [An early release](../keys-in-two-entries.md) keeps its grant until its outcome's step. A hand-over hands unstarted releases back in its own step, by another function, which neither recorded the grant nor answered. So the claim stayed in its outbox until the shard changed leaders.

**The fix.** An attempt ends in one of two places: a saved step that has its outcome, or a report. Both now answer any grant that it still holds, whichever function drafted the step. `host.TestAGrantIsAnsweredThoughAHandOverTakesItsReleaseBack` fails without that.

**Left.** The courier puts no limit on that wait. One would make any such leak heal by itself, since a claim may always go again.
