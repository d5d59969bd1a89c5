# A commitment's times that are set after a reboot

**Problem.** After a reboot with no link, `d.Now()` [leaves out the time off](dating-by-uptime.md). A request that names a time is refused, unless it owes a halt. An outcome's or a timer's handler is not.
With two minutes off and a link 10 s later, an earliest start, a latest start and a deadline of "in a minute" each passed early.
[Timers are set again](bugs/a-timer-set-after-a-reboot-fired-at-the-link.md), but a promise never changes.

**Tried: put the handler off until the link.** Commit "Put off a handler that names a time until the time is known" fails it as `unavailable`, unless its decision owes an action that starts offline.
That takes a few lines and no new format. The handler runs again with the true time, so nobody has to guess whether it meant a wait or a fixed time.

| Case | Without it | With it |
| --- | --- | --- |
| An outcome's or a timer's handler sets one of the three times | 6 of 6 early | None early |
| The same decision also owes a halt | 3 of 3 early | 3 of 3 early |
| A halt follows from the handler's timer, cancel, deadline or event | 4 of 4 halt in the lane | **None halts in the lane** |
| An outcome's handler, after 10 s and after 10 minutes in the lane | Runs at once | Runs 8 s and 8.5 minutes after the link |

**Why it was reverted.** The wrong guess was that a decision shows whether it leads to a halt. Timers, cancels and deadlines could be exempted too, at the price of keeping the fault for each.
An event cannot: a handler that records "moving" and is put off leaves a state in which the next report of an obstacle halts nothing. A missed halt is worse than an early time.

The known issue's own test passes with that commit, so it is no proof of a fix. The last row is the shard's back-off, which counts the tries on board, and could be mended.

**Not built.**

| Option | Objection |
| --- | --- |
| Put off only in a kind with no action that starts offline | It holds up no such action, but leaves the fault to every kind that has a halt. |
| The wait that a target can ask for, in place of an earliest start | One of over 20 minutes counts as misdated. |
| The application gives a span, in place of a time | It ends the guess, but needs the same new change, and a new option in each language. |

**Chosen: the holder moves the times.** An undated step marks each promise that has a deadline or an earliest start to come, with the uptime and the time that it believed.
As soon as a holder knows the time, a change of a new sort adds the difference to both and takes the mark off. It is the timers' rule, and holds up no handler.

- The mark is in the promise, so every copy of a commitment has it, and the shard's rows and indexes follow a changed promise as they follow any change.
- The shard's alarm for a marked deadline only wakes the subject. It has a key of its own: with a difference of zero the real alarm would otherwise have the key of the one that was used up.
- A marked commitment is not released ahead, since an attempt keeps its copy of the promise. One that starts offline goes by the tractor's lower bound while that is all it has.
- On a server, or after another reboot, the age is unknown and the whole wait begins anew.

**What it costs.** One more entry at the link. A deadline that meant a fixed time is late by the time off, as it would have been with no link.
A latest start is not moved: one that meant a fixed time would let the action start after it, while an early expiry starts nothing, and the outcome handler hears of it.
Before the upgrade is finished no entry can have the mark, and the site behaves as version 6 does.

**Tests.** `edge.TestAnEarliestStartThatIsSetAfterARebootInALaneHasItsWholeWait` has an earliest start and a deadline, with a link, none, a dock, and a reboot before and after the link.
`edge.TestAHaltThatFollowsFromAHandlerThatNamesATimeNeedsNoLinkAfterAReboot` is the third row above. The reverted commit has the test for the other rows.
