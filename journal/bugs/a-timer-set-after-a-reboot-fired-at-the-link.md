# A timer that was set after a reboot fired at the link

**How it showed.** A tractor was off for two minutes and booted in a lane. An outcome's handler set a timer for `d.Now()` and 40 s. The link came 10 s later, and the timer fired at once.
Version 6 did so after a stop of over 10 minutes. [Dating by uptime](../dating-by-uptime.md) made it so after any.

**Cause.** `d.Now()` leaves out the time off, and the link puts that back. Nothing says whether a handler meant "in 40 s" or a fixed time.

| Option | Verdict |
| --- | --- |
| Refuse the handler, as a request is | It may be what halts the tractor. |
| The shard moves the due time as it saves the step | The tractor fires its own copy, so it would need the same again. The journal would show a date that is not the timer's. |
| Set the timer again only when its early date comes | A holder that cannot tell its age would wait twice. |
| **The timer is marked, and its holder sets it again as soon as it knows the time** | Chosen. One place serves tractors, servers and every language. An item that the shard has made for the early date is then stale. |

**Cost.** One entry for each such timer. One for a fixed time is late by the time off, as it would have been with no link. After another reboot, or on a server, its age is unknown, and the whole wait begins anew.
Other subjects pay a comparison for each turn.

**What stays.** Before an upgrade is finished only the host's memory has the mark. A commitment's times [are moved too](../times-set-after-a-reboot.md).

**Tests.** `edge.TestATimerThatIsSetAfterARebootInALaneHasItsWholeWait`.
