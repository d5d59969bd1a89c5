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

That early expiry cannot be closed. Take a request with ten minutes left. In one history the power is off for an hour, and the clocks are right. In another
it is off for a minute, and they come back 59 minutes ahead. Every disk, uptime and wall clock of the site reads the same in both, so any rule runs the request in both or in neither.
Three ways to narrow it were weighed, and none was built:

| Option | Why not |
| --- | --- |
| Believe the median of the replicas' clocks | It outvotes one wrong clock, but a shard comes back on two replicas. Waiting for a third holds up its inboxes, and servers that share a time source are wrong together. |
| Measure the gap once, when the shard is first led again | A later jump would no longer count. But a clock is likeliest to be wrong just after a boot, and one that is put right before the request is fetched does no harm today. |
| Time the gap by the kernel's uptime, if only the processes restarted | That is exact, but it is not a power cut. |

The same two histories show the opposite fault: clocks that come back behind make the outage look shorter, and a request may then run after its time. The manual had claimed that none does.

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

An id that the site had handled over 15 minutes before could still run again on board. That was left at first, and a tractor [now keeps a day's ids](../docs/reference/tractors.md#request-ids).

Nothing was found in the store's flushes, checkpoints and copies, in a tractor's releases and leases, in lazy followers, or in routing and placement. That was by reading alone.

## A second reading, of consensus, the shard, the store and the mesh

Those four were read line by line, with `wal`, `bulk`, `host/decide`, `backup`, `feed`, `verify`, `control`, `upkeep`, `rescue`, `jury`, `trust` and
the console's scripts. Nothing was found that loses a saved step, or that turns a user's text into markup. Each fault has a test that fails without its fix.

| fault | cause | fix |
| --- | --- | --- |
| A revoked credential stayed good on a server whose own credential file was damaged, missing or another's. A stale list of revocations likewise kept a renewed credential out, so the old one would have expired. | Both files were read as one, and an error in either kept both as they were. | Each is taken up by itself. |
| Only its shard's leader could load a subject that had 8,000 commitments in doubt for long reasons. A subject that only workers run would never have taken the rulings to settle them. | Only a commitment's promise counts toward a subject's limit. With two reasons of 4 KiB each its image could reach 108 MiB, and the mesh drops a frame over 32 MiB. | Past its first MiB of reasons an image keeps 64 bytes of each, since no host reads them. That left 32.4 MiB, so a frame may now have 48. |
| The shard refused a valid step, and so those in flight behind it. | A failed overdue handler ran again and cancelled its commitment, and the outcome handler then failed. The count of failures went from 1 to 0 and back to 1, which looked like a retry that had not run. | The shard notes the retry itself, and sets the next alarm whatever the count. |
| A server refused every backup after one whose reader had stopped reading, for as long as that connection lived. | The stall timer freed the copies, but the write to the reader never returned. | The timer also makes way for the next backup. |

A tool that finds repeated runs of six lines listed 164 pairs outside generated code and protos. Nearly all were imports, constants or the arms of a switch. One was
the same function twice, and reading found three more: comparing releases, counting silent voters, and a copy of `wait.Signal` in the store.

The manual had one stale figure, the longest wait on a slow disk, and left out the fence that a leader makes alone and eight limits. Fifteen statements in this journal had been overtaken, and now say so.

Seen and left:

- A shard's copy is framed and checksummed by `store`, and again by `consensus` or `backup`. One framing could serve all three, but it would change two stored formats for no measured gain.
- A takeover is known for a repeat by its host and reason. So if one epoch is taken over for A, for B and then for A again in the same words, the third is acknowledged and the pin stays with B.
- A host checks only the last setting of each timer in a step for its size. An oversized one that the same step replaces is refused by the shard, which costs the steps behind it a second try.

## A reading of the changes that followed

Each change made after that reading was read in turn. Nothing was found that loses a step or gives a wrong answer.

| fault | cause | fix |
| --- | --- | --- |
| A tractor that reached its limit of request ids refused every id from then on, until something else wrote to its spool. | Old marks were dropped only in a flush, and a refused request writes nothing. | Marks that are a day old no longer count toward the limit. |
| A handler that ended its goroutine, as a failed assertion in an application's test does, ended the process with a fatal error. | A shard's goroutine lets go of its lock for each turn, but had deferred an unlock. | It defers none, so only that subject stops. |
