# The consensus library, and how it is driven

## Problem

A server held about 24 Raft groups, until the default [fell to 12](fleet-cost.md#kept). Together they must save 400,000 steps a second on three 4-core servers, answer in a few
milliseconds at 50,000, and have a new leader within 100 ms of noticing a dead one.

## Library

| option | what a prototype showed |
| --- | --- |
| `go.etcd.io/raft/v3` v3.7.0, asynchronous writes, one shared log | p50 1.0 ms at 50,000/s; 1.8 to 2.3 million/s applied to memory, with the library at 6% of the CPU |
| dragonboat v4, an untagged 2022 commit | p50 2.6 ms or more at 50,000/s |

etcd/raft also does no I/O and keeps no clock. That lets one goroutine step every group, lets tests run on fake time, and lets the
restart rule ([forgetful-disks.md](forgetful-disks.md)) filter messages without a fork. Its protobuf messages were at first sent as they are.
They allocate for every field, and decoding was a quarter of the CPU in one message-heavy profile, so they [now have a plain codec](step-cost.md#kept).

## Batching

Machines do not push proposals. The engine pulls them, and only once its previous proposals are flushed, because nothing proposed
sooner could start its flush sooner. News of a commit waits for the next entries, or at most 20 ms.
[step-cost.md](step-cost.md) has the pacing that was added later.

`go test ./internal/raft/multiraft -run xxx -bench SteadyLoad -benchtime 3s` runs three engines in one process, with 24 groups, 300 bytes
a step, one real disk and no network. These are single runs with `GOMAXPROCS=12` on a busy, shared 32-core virtual machine, so the
counts mean more than the latencies.

| offered | variant | frames/s | steps an entry | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000/s | as built | 4,300 | 1.0 | 0.47 ms | 1.2 ms |
| | pull on every `Notify` | 4,300 | 1.0 | 0.50 ms | 1.0 ms |
| | commit news at once | 7,700 | 1.0 | 0.42 ms | 0.8 ms |
| 50,000/s | as built | 17,600 | 1.2 | 1.0 ms | 3.5 ms |
| | pull on every `Notify` | 29,200 | 1.1 | 0.9 ms | 4.4 ms |
| | commit news at once | 22,900 | 1.2 | 1.2 ms | 3.9 ms |
| 400,000/s | as built | 12,500 | 10 | 1.5 ms | 9.8 ms |
| | pull on every `Notify` | 26,100 | 3.9 | 1.7 ms | 41 ms |
| | commit news at once | 19,700 | 10 | 1.4 ms | 14 ms |
| 1,000,000/s | as built | 7,700 | 40 | 2.4 ms | 146 ms |
| | pull on every `Notify` | 21,600 | 12 | 2.4 ms | 61 ms |
| | commit news at once | 13,600 | 37 | 2.2 ms | 36 ms |

Both stay, because on a real network each frame is a system call and a wake-up. The 146 ms was not investigated.

## Elections

Raft's random timeout (1 to 2 s here) is only the backstop. When the failure detector calls the leader silent, followers forget it
and campaign in a fixed order, 50 ms apart. A voter that sees a pre-vote from a shorter log campaigns at once.

The order alone is not enough. The two followers notice at different times, so the second in line may be retrying just as the first
begins, and both pass the pre-vote. So the worse of two candidates ignores its own pre-vote for 100 ms. A test sweeps the gap from
0 to 190 ms, and fails when that rule is taken out. On fake time, all of 24 groups have a leader within 70 ms of detection.

A real candidacy is not retried on a short timer. It takes two flushes in a row, so a slow disk would never finish one.

## A stalled disk

Raft's own transfer waits until the target's acknowledgements cover the leader's log, and a leader that cannot flush holds those
back. So after 400 ms it tells a follower directly to take over, and picks one that has flushed what the leader could not. If every
disk is stalled there is no such follower, and no pointless election.

## Memory

An entry stays in memory for about a tick after it is applied, under a 48 MiB cap for the server. After that only 32 bytes of index
remain, and a lagging follower is served from the log on disk. Those reads run on the shared loop, since Raft's storage interface is
synchronous; at most 2 MiB is in flight to a follower for each group.
