# A second reading of parking, late commands and deploys

The new code was read by someone who wrote none of it, asking of each path: what if this is late or repeated, this queue full, this host old or fenced,
this site restored, this tractor offline? Each fault below was first shown by a test that failed.

## Found

| Fault | What the test saw | Fix |
| --- | --- | --- |
| Work waited unseen if no host had its kind, or if its code failed on an event. | Status never warned of a message for a kind that no host ran. | Dispatchers and hosts list such subjects, for status, a metric and an alert. |
| An offline tractor ran a retry with a quoted `Idempotency-Key` again, once its first run had left the memory. | 200, where the id had run before | A lookup says `unavailable` for an id that may have run, and `offline` only for a new one. |
| A queued request that was lost in an outcome handler was also decided as a direct one, with no command. | A step that answered it | It is left to the inbox. A shard refuses that step as a repeat, but by reading a tractor would keep it. |
| A hung outcome handler was retried for ever. | 14 goroutines in an hour, each after holding the subject for 30 s | One retry, and then only on another host or by an operator. The first failure may be that of another handler in the step. |
| A caller's retry of a parked request ran its handler, only for the step to be refused. | 30.5 s for `QUEUED`, if it hangs | The lookup's answer is given. |
| A freeze made a sound handler hung, and so parked its timer with no next try. | A handler of 2 s, and a freeze of a minute | The watch counts its own looks, not the clock. |
| One caller's failing requests shut out every sender. | 63 parked requests of 1 MiB, and then a message was refused | Requests that ask to be queued get half of the room. |
| Kills counted against a subject that was making headway, and cuts counted as deaths. | See [deadly handlers](deadly-handlers.md#silence-is-not-death). | |

The last was reported from a quiet machine at 50,000 steps a second. On a busy one, three freezes of 6 s logged no suspected death before the fix or after it,
at 10,000 or at 50,000 a second. At 10,000 the longest wait was 787 ms before and 695 ms after; at 50,000 the machine was starved. So only the test in memory shows that fix.

## Looked at, with nothing found

- The shard's queues of parked items: order through parks, discards, expiry, replaced timers and a tractor of the first release.
- The tractor's guard against a page of the inbox from before a park, and whether its mirror and the shard remove the same items.
- State that a replica keeps in memory for retries. It is only a lower bound for a scan, so replicas cannot differ by it.
- The courier's ready list, validities, decision tokens, takeovers, second rulings, and the choice of a host that can read a subject. These were only read.
- Parking on a worker and through a real restore had no test. Both now have one, which passed at once.
- The tests that were changed along with this code. None checks less, apart from behaviour that changed on purpose.

## Left as it is

- Callers are anonymous, so one caller's queued requests can still fill an inbox, or the half of the parked room that all callers share. Others are refused with a code, and messages wait with their senders.
- A request that reaches a tractor through its site waits behind a parked one of its lane, even if it did not ask to be queued. Letting it pass would break the lane's order once it is told `QUEUED`. The manual now says so.
- A handler that hangs on a tractor shows at the site only once it is given up.
- A state's encoder that hangs is named, but not given up.
