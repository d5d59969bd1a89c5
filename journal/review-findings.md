# What a review of the newest code found

The code was read against the promises, in a pass of its own after it was written. Each fault below has a test that fails without its fix.

## Faults

| fault | cause | fix |
| --- | --- | --- |
| A read missed a saved step. | Witnesses let a copy of a leader go on without a replica that was cut off with the original. Saving needed a third server, but a read needed only a quorum. | While a voter is silent, reads are confirmed through the log; see [twins](twins.md). |
| A queued request expired early, or ran late. | One wall clock stamped it and another judged it. | The shard's clock times it. |
| An overloaded site never caught up. | The client dropped the answer to an attempt that it had resent. Once the backlog outlasted an attempt, no answer counted. | The client takes a result from any attempt. |
| A step waited for three flushes of a very slow disk. | The pacer held a round until the last was flushed, though that flush was itself queued behind another. | It holds one for 20 ms at most. The longest wait in six runs fell from 750 to 500 ms. |

**Expiry.** The shard's clock alone was not enough, since it stood still between leaders and while a shard was idle. A new leader now adds
the time since it applied the last batch. That batch was stamped earlier still, so the clock stays slower than real time, as leases need.
After a power cut no server has timed the gap, and one clock cannot tell an outage from a jump. Wall clocks decide there, so a site that comes back with its clocks an hour ahead
expires a ten-minute request. Leaving the gap out was tried. A request with 20 s to live then ran after a power cut of any length, with every clock right.
An early expiry is a true refusal that needs a second fault, and a late action cannot be taken back, so the gap counts.
Hosts and tractors time what they have fetched by their uptime.

**Overload.** The first guess was that retries piled up lookups in the host. Counters showed at most 3,332 waiting on one server, about a
second's worth, while hosts took in thousands of requests a second and callers heard of none. One pair of runs followed, with the race
detector, three servers on two cores of a busy machine, 1,500 steps a second for 10 s, and kills:

| | saved | p50 wait | p99 wait |
| --- | --- | --- | --- |
| before | 96.2% | 27.7 s | never |
| after | 100% | 4.5 s | 18.7 s |

It still drains slowly. Eight such servers on four cores, with a load average of 125 around them, saved only 87% before callers gave up.

## Tests that had been changed after failing

| test | verdict |
| --- | --- |
| The slow disk's bound, from 750 to 800 ms | Loosened. It is back at 750. |
| A full disk fails `Sync` too | A truer disk, but the spin that it avoids is real: Pebble's `Open` never returns. The store gives up after 5 s, which now has a test. |
| One bare attempt at a full disk | Sound. A client that retries until its deadline may rightly say "unknown". |
| A long copy's time in place of its bytes | Too weak: two whole copies fitted in the 36 s. The limit is now 22 s. |
| The seeded days' excuse for expiry | It hid the fault above. It now needs a restart as well as a jump. |
| A fresh client after a kill; waiting until a tractor shows as linked | Sound. "Unknown" and "offline" were right answers, and the assertions are unchanged. |
| No actions on tractors that lose their disks | The load was weakened. It is back, with a lease short enough to wait out. |

## Limits that turned out to be faults

These had been written down as limits. Each got a test that failed, and then a fix.

| fault | cause | fix |
| --- | --- | --- |
| A retry ran a queued request again, under a day after it was handled. | Its own row is found by way of its lane's, which could be a day older. | Writing that row renews the lane's. Reading the row for every unknown lane would have cost each new lane two reads. |
| A tractor dropped steps that were neither saved nor listed. | It took any refusal for a rejection. The shard lists nothing of an upload that it forbids, nor an entry that it cannot read. | It drops steps only if the answer says that they are listed. |
| A request ran on board, and again from the inbox. | The tractor had forgotten the id, or its lane had gone on. | The step marks the copy in the inbox. If the tractor's memory cannot cover its backlog, it fetches the copy only after the upload. |
| A subject never heard of a settlement. | Its handler failed once, as old code does on a new payload. | The shard has it run again. Holding the settlement back would hide what the outside system did, and halting the subject would stop its other work. |
| Two disks that forgot lost steps; a cloned server gave stale reads. | See [witnesses](witnesses.md#a-fourth-copy) and [twins](twins.md). | |

An id that the site handled over 15 minutes ago can still run again if it is then sent on board. A tractor that is offline cannot ask, and a day's ids do not fit on it.

Nothing was found in the store's flushes, checkpoints and copies, in a tractor's releases and leases, in lazy followers, or in routing and placement. That was by reading alone.
