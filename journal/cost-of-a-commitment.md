# The cost of a commitment

## Problem

Only plain steps had been tuned. The first run of `tessel bench --action process`, on three servers of four cores with 16,384 in flight, kept 47,000
commitments a second at 233 µs each, with a p99 of 3 s. The aims were 150,000, and twice a PostgreSQL outbox.

## Slots capped the rate

A release takes one of its action's 1,024 slots before it is saved, so that nothing queues up released. With saves of 20 ms that allows a host 50,000 a second,
however quick the action. Past that, a commitment waits and is released by an entry of its own, which makes saves slower still.

| Option | Why not |
| --- | --- |
| More slots | They also bound the calls that a target gets at once, and the file descriptors. |
| Count only running calls, and queue the rest released | A burst for a slow target would all be in doubt after a crash. |
| An action earns slots while its calls are quicker than saves, and calls at once keep their limit | Chosen. |

An earned slot is lost when a call is slow or, [more slowly](four-cores-at-their-peak.md), while the slots are half idle, and all go when the breaker opens. If a target hangs, what cannot start in 250 ms is handed back.
A crash still puts in doubt whatever is released and not settled, which is the rate times about two rounds.

## The host's other costs

| Cost | Share of the servers' CPU | Change |
| --- | --- | --- |
| A new goroutine for each call, whose stack then grew | 3.5% | Calls queue, and one goroutine at a time is started while any waits. Quick calls share one. |
| A map for each subject's first commitment | 1% | A list, with an index only past eight. |
| A turn only to start the action | not timed | It starts as the step's result lands. |
| A context with a timer in each check of the lease | not timed | Only a check that must wait makes one. |

## Chosen keys

A key took five rounds: open, claim, record the delivery, take the grant from the inbox and release, settle.

| Option | Rounds | Why not |
| --- | --- | --- |
| Claim before opening | 3 | A claim whose step is never saved holds its key until someone proves that. The subject's later steps would also wait behind it. |
| Release in the opening step, and start once the grant comes | 3 | A crash leaves in doubt a commitment that may not own its key, and a check would close another's. Tractors and the journal's readers would meet a new order of changes. |
| The leader gives the grant to its own host, whose step also takes the claim off its queue | 4 | Chosen. The others were not built. |

A grant holds until its commitment gives the key up, so a late one is harmless while that still waits. The inbox stays the way for a denial, for a subject on
a worker or a tractor, and whenever the host declines, as it does if the inbox may hold a cancellation. [The model](../spec/keys.pml) came first. One of its planted bugs is a
grant that ignores a backup's hold, which leaves the backup with a holder that the key's shard does not know.

A queue's row now also names its last parcel, so a queue of one is read without a scan. That serves messages too.

## Figures

One run each, of 8 s, on a quiet machine of 32 cores. The second column has these changes, and also the shard's and the store's own work on commitments; they were not timed apart.

| Thousands a second, and µs each | Before | After |
| --- | --- | --- |
| In the process | 47, 233 | 96, 107 |
| By HTTP, on reused connections | 35, 313 | 66, 161 |
| The same, with chosen keys | 21, 547 | 43, 253 |
| A plain step | | 360, 26 |

With one caller, a commitment takes 1.7 ms, and 3.0 ms with a key.

## What is left

**The first row misses both aims.** A commitment is two steps and costs four. Its profile is flat: applying on three replicas 32%, the host 22%, checkpoints 14%, the collector 6%.
Each replica decodes two entries, writes the commitment's row twice, and keeps several indexes and the subject's counts. The largest single parts are decoding at 6%, and at 3% looking on
disk for a new id, to be sure that it is new. 150,000 needs 80 µs. No further design was built here.
