# What a step costs outside the store

## Problem

`tessel bench --local --server-cores 4` gave 179 to 187 µs of CPU an event at 50,000/s, and a p99 of 26 to 34 ms. With the store
stubbed out it still gave 132 to 140 µs, against 37 to 40 µs flat out. So at ordinary load most of the cost was not the step's. It was
the round's: three flushes, six messages, Raft's bookkeeping and dozens of wake-ups, for one or two steps.

All figures are from a 32-core AMD EPYC virtual machine, in runs of 5 to 12 s. "Quiet" means that nothing else ran in it; its host
still had other tenants. Figures from one run are marked so, and show only large effects. CPU is the sum over the servers.

## Kept

| change | why | measured |
| --- | --- | --- |
| Heap room for 4 s of garbage, up to 256 MiB | A small heap was collected many times a second. | Marking fell from 18 to 3 µs an event (busy machine, stub, one profile each). It costs about 200 MiB. |
| A gap of 1 ms between a busy server's rounds; commit notices held back; followers apply every 40 ms or 32 KiB; a plain codec for Raft messages | Each round, notice and call to the store has a fixed cost. | In their first form (10 ms), with the row above, quiet, three runs: 151 to 159 µs and p99 12 to 19 ms. With the stub, 94 to 102 µs. |
| Callers leave requests for whoever holds the client's lock | With the stub, the servers were 60% busy at 200,000 to 240,000/s: senders queued for one mutex. | With the real store, servers are now 80 to 90% busy. |
| Huge pages for the heap, where Linux wants to be asked | The profile at peak is flat, and made of cache misses. | Quiet, one run each: 43 to 35 µs with 4,096 in flight, 44 to 42 µs with 16,384. |
| JSON is checked once, not at each level | | A page of 100 entries: 9.6 to 3.1 ms (busy machine, one run each). |
| A busy client leaves 250 µs between batches; dispatch reads no clock for a request that is answered promptly; no map for a subject's only request; the recency list moves once a sweep; a lone step is answered without a second turn | Each was 0.3 to 1 µs in the profile at peak, or several wake-ups a batch. | Not timed one by one. |

## Tried and dropped

- **`O_DIRECT`, with or without `O_DSYNC`.** A 4 KiB flush cost 90 to 135 µs of CPU against 118 to 128 µs buffered, and 128 KiB cost
  135 to 163 µs against 111 to 115 µs (busy machine, two runs). The cost is the virtual disk's, not the page cache's.
- **A profile-guided build.** 35.5 and 35.7 µs against 35.0 and 35.2 µs (busy machine). The time goes on memory, not on calls.
- **No collection at all**, to see what was left to win: 157 µs an event and p99 14 ms, against 113 µs and 6 ms (quiet, one run).
  Touching fresh memory costs more than collecting.
- **Other gaps**, at 50,000/s on three servers (quiet, one run each): 0.5 ms gave 120 µs and p50 2.9 ms, 1 ms gave 113 µs and 2.4 ms,
  and 2 ms gave 88 µs and 2.9 ms. The p99 was 7 to 8 ms for all.
- **Calling a server busy when work arrives during its flush.** On 24 servers at 2,000 steps/s each that is rare, so the gap was seldom
  used: 1, 3 and 5 ms all cost 315 to 350 µs. The rule is now that a round overlapped the one before.
