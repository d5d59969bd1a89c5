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
| Sockets are read and written without telling Go's scheduler | Its monitor thread was 14 to 19% of the CPU at light load. | 2 to 7% less CPU in three quiet pairs, which is within their noise. Flushes still wake the monitor. |
| JSON is checked once, not at each level | | A page of 100 entries: 9.6 to 3.1 ms (busy machine, one run each). |
| A busy client leaves 250 µs between batches; dispatch reads no clock for a request that is answered promptly; no map for a subject's only request; the recency list moves once a sweep; a lone step is answered without a second turn | Each was 0.3 to 1 µs in the profile at peak, or several wake-ups a batch. | Not timed one by one. |

Three choices here were [changed later](fleet-cost.md#kept). The heap has room for 10 s, the gap is 1 to 4 ms, and rounds do start early, now that a flush also waits for them.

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
- **Starting a round early, to join a flush for other leaders.** The hope was that a site's servers would fall into step and share
  flushes. It only halved the gap: 113 to 124 µs with it (four quiet runs) and 99 to 101 µs without (two), for 0.1 to 0.5 ms of p50.
  On 24 servers it made no difference.

## Where it stands

Quiet, with the store that keeps entries on tapes. The first three rows were taken while rounds still joined flushes.

| load | result |
| --- | --- |
| three servers of 4 cores, 8,192 in flight, three runs of 15 s | 231,000, 241,000 and 259,000/s, at 45, 40 and 38 µs; at most 780 MB a server |
| the same at 50,000/s, three runs of 10 s | p50 2.4 to 2.7 ms, worst window's p99 7.2 to 8.1 ms; at most 635 MB |
| a server killed / frozen at 50,000/s, one run each | away 51 / 551 ms |
| 50,000/s without joining, one run | p50 2.8 ms, p99 7.7 ms, 99 µs |
| 24 servers on the one machine, 50,000/s, no tractors, two runs | p99 14 and 21 ms, at 333 and 303 µs. The host kept the cores waiting. Fixed gaps of 2 to 4 ms were no better. |

The three peak runs shared one fresh virtual machine and grew cheaper in turn, and a machine that had long been up gave 31 to 35 µs.
The likely cause is the first touch of each page as the page cache grows; that is not confirmed. Of those 31 µs the store took 11,
the host 8, the gateway and dispatch 3, collection 2, and consensus with its log and links 3.5.

`go test ./test -run xxx -bench NAME -benchtime COUNTx` times the other interfaces. These are single runs on the busy machine with
`GOMAXPROCS=4`, from before the huge pages, so only the CPU means much.

| benchmark | servers' CPU |
| --- | --- |
| `Stream`, 1 / 256 callers | 3,000 / 93 µs a step |
| `Unary`, 256 callers | 190 µs |
| `HTTPSend`, 200 bytes / 32 KiB | 303 µs / 4.4 ms, and 227 to 265 µs / 2.3 to 3.4 ms since the change to JSON |
| `HotSubject`, `ChosenIDs`, `NewSubjects`, 2,048 callers | 30, 57 and 99 µs |
| `SmallBesideLarge` | small steps had p99 17 ms beside events of 512 KiB |
| `Commitments` | 760 µs each, with a follower; 6,600 settled a second |
| `Replay` | 3.9 µs an entry; 270,000 entries a second |
| `Followers`, 1,000 of one subject | 55 to 82 µs for each follower and entry |
| `ColdReads`, beside writes flat out | p50 3.7 ms and p99 16 ms for a journal of 30 entries |
