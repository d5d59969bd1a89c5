# Links between peers, and how silence is found

## The problem

Time away begins with the time that it takes to notice that a server is gone. gRPC's keep-alive works in
seconds, and we need about a third of one. The same links carry every Raft message, so they must be cheap too.

## Plain frames or a gRPC stream

`BenchmarkEcho` in `internal/cluster/transport` sends frames over loopback to a peer that returns them. Both ends run in one
process with `GOMAXPROCS=4`, without TLS, on a shared 32-core AMD EPYC. gRPC has its best case: one stream, a
codec that passes bytes through, and 16 MiB windows. Each figure is the median of three runs.

| frame | in flight | plain frames | grpc-go stream |
| --- | --- | --- | --- |
| 256 B | 1 | 49 µs a round trip | 71 µs a round trip |
| 256 B | 1,024 | 1,790,000 echoes/s | 390,000 echoes/s |
| 16 KiB | 64 | 42,000 echoes/s | 43,000 echoes/s |

An echo makes 2 allocations against gRPC's 24. With large frames there is nothing between the two, so speed
alone would not settle it for a sender that batches well. We chose plain frames for the detector: it must count
bytes as they arrive, even in the middle of a large frame, and know whether its reader is waiting on the
network or on a handler. A gRPC stream shows neither.

## The detector

An idle link carries a heartbeat every 50 ms, and a peer is silent after 350 ms.

- Silence is summed from 10 ms ticks, and no tick counts for more than 20 ms. So a process that wakes from a
  freeze blames nobody.
- After 100 ms without bytes, heartbeats say "I do not hear you", and the other end stops counting them as
  hearing. We considered sending the length of the silence, but a process that woke from a freeze would
  read its own freeze as its peer's silence.
- After 100 ms we also seek a new link, but keep the old one until the new one has shaken hands. Dials overlap,
  since TCP waits a second before it repeats a lost one.
- The lower name chooses between competing connections, and only after the other end consents. Otherwise the
  dead connections in a frozen server's backlog could each replace its link when it woke.

| fault | measured on | result |
| --- | --- | --- |
| `kill -9` | loopback, 2 runs | silent after 4 ms |
| `SIGSTOP` for 3 s | loopback, 2 runs | silent after 351 and 361 ms; heard about 1 ms after `SIGCONT` |
| `SIGSTOP` for 230 ms | loopback, 20 times | never silent, and the link was kept |
| cut both ways | fake time, 50 seeds | both ends silent after 311 to 356 ms |
| cut one way | fake time, 50 seeds | both ends silent after 360 to 448 ms |
| cut healed | fake time, 100 runs | both ends heard after 3 to 95 ms |

The fake network has 0.1 to 1 ms of latency, and its one-way cut lets the other direction flow for ever. Real
TCP would stall that direction too, for want of acknowledgements.

## Partial cuts

We considered forwarding frames one by one, with servers reporting whom they hear. That needs a second set of
rules for order, loss and liveness. Instead, the third server only copies bytes between two connections, and
the ends run their usual handshake and heartbeats through it. Bulk streams take the same way.

With three servers on fake time and 50 seeds, the relayed link was up 64 to 114 ms after a two-way cut, and
64 to 166 ms after a one-way cut: well before anyone is silent. The cost is that frames in flight are lost at
each change of route, which the generation reports.

## Handshakes that kept a site down

The black-box check ran both its clusters on two cores that other work also used. No answer was wrong, but the two sites with TLS saved
nothing for 70 s after the load and the faults had ended. Their logs showed links coming up and falling silent. A starved link looks
troubled, each troubled link was redialled every 30 or 100 ms, and each dial that connected cost both ends a handshake. An earlier run
had counted 200 to 800 dials a second over 11 servers.

| Option | Result |
| --- | --- |
| Run the clusters in turn on a small machine | It passed, and only hid the fault. Undone. |
| Back off all dials | Not built: dials into a cut cost nothing, and must stay frequent for a healed link to be back in 100 ms. |
| Six handshakes for a peer and then two a second, counting each dial that connects | The same seed passed on two cores, which nothing else used, with 292 and 192 faults made against 110. But a process that was refused for a second then took over 500 ms to link, which a test forbids. |
| The same, counting only handshakes that take over 20 ms | Kept. A peer that never answers gets 26 in 10 s, against 108. |

At first the allowance could go into debt. When a cut healed, 13 waiting dials connected together and held up the next one, so now it cannot.
No profile of the failing run was taken, so the cause is inferred.

## A mistake

At first a silent worker was forgotten at once. If one of its frames was still in a handler, frames from its next
link could overlap that one. Reading the code found this, and no test had. The worker is now kept until the
handler returns, and `TestNewLinkWaitsForABlockedHandler` covers it.
