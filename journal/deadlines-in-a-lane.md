# Deadlines in a lane

## The problem

"Move the container by 10:42" is the reason for tractors, and it failed when tried as a new user would. With the Wi-Fi cut for 25 s, a deadline did not fire,
and the vehicle drove on for 21 s. Another reached its crane early, and its lift never started. Timers came only through the inbox, and a release needed a link.
So an application needed a second state machine on board. `spec/offline.pml` came first, with 13 planted bugs.

## Which clock

| Option | Verdict |
| --- | --- |
| The tractor's wall clock | It may be wrong by any amount. Planted as a bug, it started a lift after its latest start on the second seeded day. |
| The site's last word, run on by the uptime | Up to 1% early, which is all that the promises assume of monotonic clocks. |
| **Two bounds, which widen by 1% each way** | Timers and earliest starts go by the lower, latest starts by the upper, and expiry by the lower again. |

The site's word came with each renewal, once a minute. That alone would make a halt 600 ms late in a lane of any length. The time could ride on every heartbeat, but
that costs every tractor all day. Instead a tractor that awaits a time asks again after half of what is left. A cut at any moment then finds a word no older than the time
still to go, or 2 s, so the drift at most doubles.

The first version took each answer in place of the last. But the last answer before a lane is the one that crawled: one that took 10 s put the lower bound 10 s back.
Answers are now intersected while they overlap.

A restarted tractor knew no time at all. A record in the spool would have to be uploaded, so a small file keeps the lower bound, written on the same schedule.
Any old copy of it is still true. With the same boot id the uptime carries it on. Nothing gives an upper bound after a reboot.

`d.Now()` is now clamped to the bounds. Otherwise a clock that is two days behind makes every "in ten seconds" due at once.

On real processes, after 30 s offline, the halt was 306 to 311 ms late in six lanes, with the tractor's clock right or two days off either way. 300 ms of that is the allowance for drift.
The lift began 1 to 2.5 ms after its drive had ended.

### The time is needed before it is awaited

Asking and keeping only while a time is awaited was a wrong guess. A halt may first be owed in the lane, when nobody can be asked. Each of these was seen on real processes.

| Story | Before | After |
| --- | --- | --- |
| Linked and idle for 50 s, then given a halt 1 s into a lane | 536 ms late | 22 ms |
| Has never awaited a time, and restarts in a lane | Nothing fired until the link was back | 50 ms late |
| Restarts after a target's wait of 2 s is long over | A new halt waited 18.7 s | At once |

So the time rides on the heartbeats after all. The tractor sends its uptime, and the server's next message gives that back with both bounds. That adds about 25 bytes a second,
and no message. Asking the shard every few seconds would have cost a query for each tractor. A lower bound alone would need no echo, but latest starts would still come 600 ms too soon.

The file is now always kept. Replacing it once a minute would lose 600 ms again if the process died as the link went, and replacing it each second would wear the disk.
So it is written in place each second, which outlasts the process, and flushed on the old schedule. It has two slots, so that a power cut cannot tear the flushed one.
A flush only once a minute was simpler, but two stories in `tesseltest` showed a deadline of 8 s late after a power cut.

The third story had a second cause. Waits went by an older reckoning of the site's time, which after a start knew only the last inbox item. It now takes the kept bound too,
and a wait that is kept flushes the time.

### A jump after a restart

Seeded day 384 restarted a tractor offline, and then set its clock two days ahead. With no upper bound, `d.Now()` followed, and its lifts were owed for then.
I first took that for a fault of the day's load, and timed its lifts by the true clock. That hid a real fault, since no handler has that clock.

| Rule until the site is heard | A wrong jump after a restart | The same after a reboot | A clock that boots behind, and is then set right |
| --- | --- | --- | --- |
| Follow the wall clock | Misled | Misled | Right |
| Go no faster than the uptime | Right | Right, unless it came before the process | **A timer of 15 s fired after 0.9 s, and a sound lift expired** |
| **Keep the upper bound for as long as the boot** | Right | Misled | Right |

The second rule was in for a while, and was worse: it gave wrong times with a right clock, on any computer that gets its time from satellites. No rule gets all three.
A clock that stood still while the power was off for two days, and is then set right, gives the same readings as a sound one that jumps by two days after a short stop.
So the seeded days timed lifts by the true clock between a tractor's reboot and its first link, until [that error got a bound](bugs/a-rebooted-tractor-believed-any-clock.md).
At first they excused every restart, and also began the uptime anew under the same boot id, which no computer does. Tests in `internal/edge` have the first and last columns.

### A wait that grew with the lane

A test of a halt after a reboot failed 48 times in 320. The end of a target's wait was written by the plain reckoning of the site's time, and read after a start by the lower bound.
So the wait grew by 1% of the time offline, which is 36 s after an hour. The test's lane was so short that only the rounding to whole seconds decided it.
Using the lower bound for both would end waits early once the link is back. Instead the file keeps the allowance for drift, and waits add it again.

## Once in the journal

The shard may have put the timer in the inbox meanwhile. It cannot take the item out when the tractor's step arrives, since the tractor may have fetched it, and a step that takes
a missing item is rejected. So the step names the timer's setting and uses the timer up, and the item is stale, like that of a replaced timer. That costs one empty entry.
A linked tractor gives the inbox 25 ms, so over a good link journals are as before.

Only an item can be parked. A second way to park, for steps with no item, would have touched every rule of retries and discards. So a firing whose handler fails writes nothing,
and the timer is left to the inbox. The tractor forgets that when it starts, so a discard of such a timer is now answered as pending, as a request's is.

The shard does not check a tractor's firing against its own clock. A leader that is a little behind would reject the step, and all after it.

## Terms

Expiry first looked like a new way to settle, with its own proofs for doubts, repeats, echoes and chosen keys. It needs none. A term that fails marks the commitment as a cancel does,
and the existing rules decide whether that is enough to cancel it. One case is left: after an abandonment, a tractor's steps are saved although a lost takeover may have run the action.
So offline it expires only what no server can have started.

A settled commitment leaves the holder's view, and may be in a sealed file that applying must not read. So its followers are marked in the step that settles it, which the shard can check
from that entry alone. That is why there are at most 256, and why `After` refuses an id that is settled. A lookup would spare callers that refusal, but it could not work in a lane.

A tractor takes no release ahead whose start is over a lease away. It could not use it without a link in between, and each crash until then would put it in doubt.

At first an earliest start was only an alarm in the host's memory. A host over its budget dropped the subject, and only the leader's sweep brought it back, at 500 a second.
With 40,000 subjects that each owed a call for tomorrow, 19 of 40 others missed a window of 5 s on an idle site. A timer left behind by each eviction would be memory with no bound.
So both times are rows among the shard's alarms, and all 40 start. Such an alarm only wakes the subject. An inbox item would cost an entry, and the sweep makes up for a lost wake.

## A halt is never "not started"

The rule was meant for a halt whose opening step is rejected. But one that was opened in a saved step and released in a rejected one is no different, nor is one that an old disk
has forgotten. Telling those apart would take a rule for each. So no commitment that starts offline ever has the basis `UNSTARTED`. It has `GIVEN_UP`.

A halt that a power cut interrupts must not wait for the site's notice that its run has ended, so the next run records the doubt itself. The first version doubted and released
in one step, and the doubt withdrew the new release. The real tractor hid that by chance, and the same story in `tesseltest` showed it.

## Planted bugs

Each was put into a scratch build, and run on seeded days with tractors and the extras `terms` and `mail`, in the order 6, 21, 41. All three pass without a bug.

| Bug | Day | The checker says |
| --- | --- | --- |
| A firing on board leaves the timer set | 6 | A timer fired that had fired |
| A tractor goes by its own clock | 21 | An action started after its latest start |
| The earliest start is ignored | 6 | An action started before its earliest start |
| The latest start is ignored | 6 | An action started after its latest start |
| A release ahead does not wait for the drive | 6 | An action started before the one that it follows was fulfilled |
| Expiry goes by the upper bound | 6 | A commitment was called off, though its terms could still be met |
| A rejected halt is listed as unstarted | 21 | An action that starts offline is listed as never started |
| A rejected halt is not listed | 41 | Its step is neither saved nor listed as rejected |

A halt that starts before its step is flushed breaks the last rule too, but was planted only in the model.
