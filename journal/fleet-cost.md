# What the whole fleet costs on one machine

## Problem

`scenarios/peak.yaml` puts 24 servers, 3,000 tractors and the callers on one virtual machine with 32 cores and one disk. It used about
27 cores, with p50 16 ms and p99 78 to 96 ms against 10 ms. The storm synced in 56 s against 30 s.

All figures are from single runs, most of them cut to 10 to 25 s. Nothing else ran in the machine, but its host withheld between 0.4
and 13.6 of its cores (steal time), differently in each run. That moved the p99 more than any setting did, so only large effects show.

## Where it stands

| Run | Result |
| --- | --- |
| One site's share of the peak, alone, 10 s | p50 2.3 ms, p99 5.0 ms |
| The peak, 25 s, 3.3 cores withheld | p50 10.9 ms, p99 49 ms, p99.9 103 ms; 293 µs an event on the servers |
| The peak with the servers' disks in memory, 0.4 and 3.6 cores withheld, gap of 3 ms | p50 4.1 to 4.4 ms, p99 23 to 52 ms |
| The storm with its calm start and end shortened, 4 credits, 200 tractors a process, 4.2 cores withheld | 5.0 million synced in 49.7 s; `answer` 2.8 s; bystanders' p99 73 ms, and 149 ms in the storm's site |
| The same with 8 credits and 40 a process, 0.1 cores withheld | 4.9 million in 33.6 s; `answer` 99 ms; bystanders' p99 88 ms, 231 ms in the storm's site and 33 to 56 ms elsewhere |

So one site meets its limits, and six on one machine do not. The servers take 15 cores, the tractors 6 and the callers 2. The disk has one
queue, and gets over 20,000 writes a second from 24 logs. In a profile of one site on a busy machine, a server spent about 27% in Go's
scheduler, 13% writing sockets, 13% flushing its log and 8% applying steps.

`drain.yaml` and `long-journal.yaml` were run only cut down, to two sites and to one, on a busy machine. They met all but the bystanders' p99.

A tractor peaks at 38 to 39 MiB in a one-site run, 42 MiB at the peak and 47 MiB in the storm, against 40 MiB. That includes its copy of the
plan and its on-board software. `tessel edge` starts at 36 MiB, of which 31 MiB are file pages: nearly all of the executable is mapped.
Only a smaller executable would change that much.

## Kept

| Change | Why | Measured |
| --- | --- | --- |
| A tractor moves its session to its shard's leader, when no call is open | Three steps in four took a hop and back. | With the cheaper rounds of [step-cost.md](step-cost.md): 320 to 294 µs, p50 16 to 10.6 ms. Not timed alone. |
| A heartbeat rides on a step; a live step is not read back from the spool; the clock and spools in memory do not wake Go's monitor thread | Heartbeats were a tenth of the messages. The monitor took 11% of a server. | No effect that the noise let show. |
| Heap room for 10 s of garbage in a server, and 30 s in a process of tractors | `gctrace` showed 200 tractors in assists for 30 to 140 ms in every 4 s (busy machine). | The peak's p99 stayed at about 49 ms. A server's peak memory rose from 340 to 435 MiB. |
| 40 tractors to a process if they gather a backlog; at least 8 credits, not 4 | The generator fell 2.5 s behind, and the backlog went at a steady 90,000 steps/s. | See the storm's rows above. The faster sync probably costs the site's own bystanders. |

## Tried and dropped

| Option | Result |
| --- | --- |
| A gap of 3 or 5 ms between rounds | 315 and 293 µs, p99 57 and 64 ms. Slow flushes already widen the gap. |
| Holding a round's flush for 0.7 ms, so that other leaders' entries share it | Disk writes fell from 23,800 to 14,800 a second, and the p99 stayed at 56 ms. A later run still had 22,800. |
| One thread for each server | 255 µs against 332 µs, but p50 11.5 ms against 8.7 ms: a flush holds the only thread. |
| Four threads for each server | 354 µs and p99 40 ms, in a run with little steal. |
| One thread for 200 tractors | Saves 1.3 cores, with the same p99. A backlog needs more than one core. |
| One thread for 500 tractors | p99 147 to 472 ms. |
| Pinning each site's servers to four cores | 281 µs; the p99 was lost in the row above. |

Plain frames in place of gRPC were not built. In the profile, gRPC's goroutines cost little beyond the system calls that frames would need too.

The wrong guess was that fewer rounds would free the machine. At 2,000 steps a second a server, most steps still have a Raft entry and
two socket calls to themselves.
