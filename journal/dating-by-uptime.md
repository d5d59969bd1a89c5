# The time after a reboot with no link

**Problem.** A tractor that boots in a lane [cannot tell how long it was off](bugs/a-rebooted-tractor-believed-any-clock.md). Version 6 believed the wall clock for 10 minutes, and otherwise left the stop out. Three wrong answers followed:

- `d.Now()` could be 10 minutes ahead, and nothing said so.
- A commitment that was settled late was not flagged, since deadlines go by the time that is sure to have passed.
- A `WORKING` was dated from the stop, so the first link put fresh work in doubt.

**Decision.** The tractor stops guessing. Until a link its time is the lower bound, `d.TimeInDoubt()` says so, and what it records carries its boot and uptime.
An upload carries the uptime at which it is sent, so the shard dates each step by one subtraction.

| Who dates a step | Verdict |
| --- | --- |
| The tractor, once it has heard the time | The upload would have to wait for that. A site that gives no bounds tells the time only after the first upload is saved, so the two would wait for each other. |
| The tractor, by a later entry that corrects the date | The shard's alarm would fire between the two entries, and show a doubt. |
| **The shard, as it saves the step** | Chosen. The date is late by the upload's time on its way, which flags a little more, and waits a little longer. |

- **Lateness** only sets the flag. The outcome handler has run, and the overdue handler must not follow it. No entry has that flag, so the row is neither folded nor shed.
- **Word of work** moves the shard's alarm. An `OnBoard` action is timed by the tractor, which would doubt it at the link before any word from the shard. So the acceptance itself keeps the uptime.
  The same date goes on a word in a rejected step, and on one that a docked tractor has only kept.
- **After a second reboot** the earlier uptime means nothing. The step was before the present boot began, so work is flagged if that was after its deadline. A word of work keeps its earliest date.
- The file of the time no longer has the wall clock's last error, which only the belief used.

**Cost.** After any reboot in a lane, and not only a long one, requests that name a time are refused until the link. A timer that an outcome's handler sets meanwhile [fired early by the time off](bugs/a-timer-set-after-a-reboot-fired-at-the-link.md).
An undated entry has about 17 bytes more. A server's step pays a few comparisons, and larger structs.
`host.BenchmarkKeptCommitment` was timed for this, overtaken rulings and named releases together. A commitment allocates about 50 bytes more of 5,100, in as many allocations.

| Microseconds for a commitment | Before | After |
| --- | --- | --- |
| 32 idle cores, 3 s, in which the faster run also warms up over more commitments | 13.7, 14.3, 15.2 | 16.1, 16.1, 16.9 |
| 32 idle cores, 600,000 commitments | 15.7, 16.1, 16.4 | 14.8, 17.1, 17.9 |
| One shared core, 600,000 | 15.0, 16.9, 17.5, 19.7 | 15.0, 15.5, 15.8, 17.0 |

The runs disagree, so a cost of some percent is not ruled out.

**Left.** `report_by` shows the early date, since rulings name an acceptance by it. A deadline that was set from an undated `d.Now()` was [later moved](times-set-after-a-reboot.md).

| Beside | Test in package `edge` |
| --- | --- |
| Any wall clock | `TestAfterARebootInALaneTheTimeLeavesOutTheStopWhateverTheClockSays` |
| A cancel, a halt, and a second reboot | `TestALateCommitmentThatIsCancelledAfterARebootInALaneIsFlagged`, `TestWorkThatEndsAfterARebootInALaneIsFlaggedIfItMayBeLate` |
| A takeover, a dock, and work that is timed on board | `TestWordOfWorkAfterARebootInALaneCountsFromWhenItWasGiven`, `TestWordOfWorkOnBoardAfterALongStopHasItsWholeSpan` |
| An unfinished upgrade | `TestATractorHearsOfAFinishAtOnceAndRemembersItOffline` |
| A restore to before the finish | None of its own. Only an upload with marks has the new field, and it is listed like any newer step. |
| A failover | None of its own. The date is worked out from the batch's time, so replicas agree. |
