# The figures of earlier releases

This is the page on performance as it stood early in version 5, with each release beside the one before. [The current page](../docs/reference/performance.md) keeps only the latest figure of each kind.

Unless a section says otherwise, a figure is from a virtual machine with 32 AMD EPYC cores and one virtual disk, which all servers, tractors and
callers shared. Settings are the defaults, without TLS. Events have 200 bytes and are flushed before they are acknowledged, and waits count from when a
request was due. Every run passed its check of the answers, unless its section says otherwise. A figure is from one run unless several are given.

[The last part](#the-latest-full-runs-of-each-kind) has the runs that the current page sums up. Before the part on version 6, only the first section has figures of versions 4 and 5. The rest, also where they are called today's, are of version 3 at commit 72dbc1e, except under "Beside PostgreSQL, NATS and etcd", "Three servers of four cores", "The whole fleet on one machine" and "Failures, restores and moves",
and for the hour and the fleet on separate machines. Those are of the first release.

## Versions 4 and 5

Three runs of each in turn, with three servers of four cores. Version 4 is commit 6b0192b, and version 5 is 7e3c1c6. The machine's host withheld CPU during the first run of each.
The rates are of `tessel bench --local --server-cores 4 --warmup 2s --concurrency 16384`.

| | Flags | Version 4 | Version 5 |
| --- | --- | --- | --- |
| Steps a second | `--duration 5s` | 213,000, 282,000, 373,000 | 291,000, 383,000, 420,000 |
| Commitments a second | `--duration 8s --action process` | 69,000, 88,000, 100,000 | 94,000, 131,000, 122,000 |
| CPU for each, µs | The same | 145, 115, 105 | 104, 78, 85 |
| With keys, a second | `--duration 6s --action process --keys` | 45,000, 56,000, 56,000 | 66,000, 90,000, 76,000 |
| Time away over four kills: median and worst, ms | [`bench/failover`](#time-away) `--fault kill --every 5s --warmup 3s --duration 21s` | 668, 774; 198, 311; 181, 295 | 169, 464; 89, 102; 100, 111 |

**A longer run of kills costs more,** since one server comes to lead most shards. With two traced sites side by side, 20 kills gave version 5 a median of 151 ms and a worst of 859, and with a cold page cache 742 and 1,661.
Six freezes there gave 100, 156; 93, 152; and 99, 101. [The journal](a-freeze-by-stages.md) has their stages.

The next table is of [`bench/failover`](#time-away) with `--duration 110s`, on one machine with four cores for each server. The servers were killed in turn, 20 times and 5 s apart, and each stayed down for 2 s.
No request failed or got a wrong answer. Each run has the median and the worst of the kills' longest waits, in ms. Version 4 is commit 1dba84b with three servers, and c1514d8 with five.

| Servers | Wait | Version 3 | Version 4 |
| --- | --- | --- | --- |
| 3 | Request | 848, 2,094; 709, 1,824; 948, 1,611 | 483, 1,815; 463, **4,058**; 521, 2,039 |
| 3 | Action | 797, 1,677; 633, 1,287; 930, 1,556 | 415, 1,490; 466, **3,386**; 428, 1,658 |
| 5 | Request | 126, 387; 114, 170; 141, 356 | 197, 334; 157, 262; 168, 310 |
| 5 | Action | 132, 375; 118, 172; 117, 297 | 158, 295; 132, 219; 139, 301 |

Three runs cannot rule out longer waits on three servers: [an earlier commit](bugs/a-busy-subject-ran-its-requests-one-at-a-time.md) had 13 s in one of three.

## Peak, waits and bystanders

`bench/run --tests peak,waits`, with the first release as `--baseline`: three servers of four cores, 200,000 subjects, three runs. Tessel holds its peak for 30 s, and PostgreSQL for 6. Waits are taken for 5 s.

| | Today | First release | Batched PostgreSQL |
| --- | --- | --- | --- |
| Peak, thousands a second | 341, 397, 360 | 392, 393, 400 | 347, 423, 377 |
| CPU an event at peak, µs | 29, 24, 28 | 25, 24, 23 | 17, 13, 15 |
| At 50,000/s: p99, ms | 6.5, 6.8, 4.5 | 4.6, 4.0, 5.0 | 5.2, 4.4, 4.8 |
| The same: CPU an event, µs | 132, 132, 129 | 107, 108, 110 | 69, 68, 68 |

**Tessel misses its aims of 2.5 times PostgreSQL's peak and half its p99, and its peak is below the first release's.** At peak it also seals history, and writes over 1 GB a second to the shared disk.
At 50,000/s the added CPU goes on standbys and on 24 shards. [The journal](holding-the-peak.md) has the profiles. A server takes about 1.5 GB of memory at peak, and 0.8 GB at 50,000/s.

A bystander sent 1,000 small steps a second for 3 s beside another load, on three servers of two cores that shared a machine of 8. These are medians of six runs, and [three rows predate small changes](batches.md#bystanders).

| Beside | Today: p50 and p99, ms | First release |
| --- | --- | --- |
| Nothing, 2 s after the start | 1.2, 7.7 | 1.1, 3.7 |
| 64 callers of a handler that sleeps for 20 ms | 2.3, 10.3 | 2.5, 7.4 |
| 8 callers of one that spins for 0.5 ms | 2.0, 11.1 | 2.3, 11.3 |
| One subject with 2,048 in flight | 10.5, 58 | 10.5, 71 |
| Two callers with events of 512 KiB | 10.3, 54 | 11.5, 52 |
| 200,000 in flight | 131, 285 | 355, 649 |

## Time away

*Apart* means a virtual machine for each server, with round trips of about 2 ms.

A warm site usually fails over in 70 to 200 ms. **Servers that restart one after another are cold, and their site can then be slower than the first release's.**

`bench/failover` sends 50,000 events a second to 200,000 subjects, 1% of them with a commitment of 100 ms, and 500 a second over HTTP. Each fault gets the longest wait of a request,
and the longest that a subject's next action was held up. Each cell is the median and the worst, in ms. The aims are 80 ms on one machine, 150 ms apart, and 250 ms for an action.

```sh
go build -C bench -o ../bin/ ./failover ./failover/host
away="bin/failover --local bin/host --server-cores 4"    # or --server, for other machines
$away --faults 6                                          # freezes
$away --faults 20 --every 5s --fault kill                 # --cold also empties the victim's page cache
$away --faults 6 --owing 100000                           # with open commitments
$away --faults 6 --bays 1200 --rate 10000                 # with busy subjects of 1 MiB
$away --faults 6 --fault kill --together                  # all at once, and the time until the load is calm
```

| Servers | Fault | Faults: today, first release | Request | Action | First release: request | First release: action |
| --- | --- | --- | --- | --- | --- | --- |
| 3 on one machine | Freeze | 21, 21 | 87, 409 | 89, 403 | 843, 1,228 | 915, 1,175 |
| 3 apart | Freeze | 21, 22 | 107, 485 | 113, 412 | 1,197, 3,262 | 1,034, 2,051 |
| 5 apart | Freeze | 22, 22 | 143, 259 | 140, 234 | 915, 1,748 | 1,041, 1,700 |
| 20 apart | Freeze | 20, 18 | 94, 154 | 80, 150 | 662, 954 | 749, 1,013 |
| 3 apart | Partition | 23, 23 | 177, 485 | 166, 422 | 1,261, 2,545 | 1,071, 1,823 |
| 5 apart | Partition | 23, 23 | 173, 621 | 165, 518 | 1,011, 4,100 | 1,035, 2,895 |
| 20 apart | Partition | 23, 18 | 125, 164 | 92, 209 | 675, 857 | 761, 1,053 |
| 3 on one machine | A kill every 5 s, in three runs | 21, 21 | 145, 415 | 138, 357 | 191, 316 | 439, 631 |
| 3 apart | A kill every 27 s | 20, none | 321, 26,962 | 250, 18,141 | No result | No result |
| 5 apart | A kill every 4 s | 22, 22 | 760, 1,365 | 726, 1,325 | 540, 1,344 | 661, 1,258 |
| 20 apart | A kill every 4 s | 22, 18 | 1,627, 2,579 | 1,516, 2,337 | 180, 363 | 250, 652 |
| 3 apart | A power loss every 9 s | 16, 23 | 4,280, 34,937 | 3,541, 31,159 | 6,574, 17,228 | 5,851, 16,585 |
| 5 apart | A power loss every 9 s | 19, 23 | 3,909, 31,722 | 3,561, 26,158 | 1,856, 14,213 | 1,590, 7,293 |
| 20 apart | A power loss every 9 s | 23, 16 | 130, 517 | 103, 375 | 714, 1,132 | 632, 963 |

The first kill of each run cost 61 to 66 ms on one machine, against the first release's 38 to 53. Apart it cost 69 to 188 ms, and the first power loss 87 to 113 ms. The likely cause of the later ones is that a restarted server has no
[standbys](warm-successor.md), and loads each subject from segments. These runs were not profiled. Nor were the slowest freezes and partitions.
[Later, shorter runs of kills](repeated-kills.md) had medians of 530 to 670 ms on five servers, and 210 to 370 ms on three.
The table's kills and power losses predate a change that lets a restarted server take its share of a failover.

Each server had four cores. With three apart, its machine had four more for the network: without those, medians were 400 to 2,200 ms, against 1,700 for the first release. The first release's three machines lost
5 to 10% of their time to their host. Its freezes of three apart ran 40 minutes before today's, and on one machine they came every 4 s, against 11 s. Its freezes and partitions failed the check, since it
cancels commitments that never started. The kills of three apart, and the next two rows, ran before the last change to the detector.

| Case | Method | Today | First release |
| --- | --- | --- | --- |
| 100,000 open commitments | 9 freezes, three apart | Request 1,088, 1,296; action 912, 1,115. A subject that owes is loaded with a scan of the disk. | No valid run |
| 1,500 subjects of 1 MiB | 10 freezes, three apart, `cache_mib` 8192 | 301 and 554 ms, then a median of 5.3 s and a worst of 58 s. Not traced. **The run failed its check**: see below. | No valid run |
| Subjects on workers | 25 freezes, 10 of them of a worker; 5,000 events a second on one machine of 8 cores | 66, 232 | 471, 681 |
| Tractors | The same run | 59, 86 | 958, 1,327 |
| HTTP through another server | The same run | 52, 72 | 371, 423 |
| Faults while 400 tractors reconnect | `scenarios/site/failover-in-storm.yaml`, once, on 8 cores | A freeze 108 ms, and a kill 363 ms, which misses the file's 160 | 450 and 142 ms |
| Two faults 100 ms apart | `scenarios/site/failover-twice.yaml`, once, on 8 cores | 101 and 130 ms; 2.9 s when both stay down for 2 s and shards lose their majority | 161 and 117 ms; 2.2 s |

The run with subjects of 1 MiB had requests refused for overload, and 77 wrong answers, which match a mistake in the benchmark's own kind. With that mended, four runs of ten freezes on one machine of 8 cores gave no wrong answer.
With 300 and 600 such subjects the median wait was 79 and 59 ms. **With 900 it was 12 s, and with 1,200 it was 33 s and requests timed out.**

## When a server is slow, stops or returns

Each figure is the p99 of the worst 5 s over the calm p99 of the same run: the median, the worst, and in brackets the number of faults. The aim is a median of 2.
One or two requests in a hundred open a commitment. With today's code each ran exactly once.

*Apart* is three virtual machines of four cores, at 50,000 events a second on 200,000 subjects, with the load of `tessel bench`. They differ in speed, and their calm p99 is mostly 25 to 60 ms.
*One machine* is one of them, shared by three servers and the load. Its slow servers are `tessel-sim run scenarios/site/slow-NAME.yaml`, at 4,000 a second, and its other rows are at 10,000.

| Event | Apart | First release | One machine | First release |
| --- | --- | --- | --- | --- |
| Packets are 40 ms late, from 2 s on | 1.9, 4.6 (10) | 4.0, 8.7 (5) | 1.2, 2.3 (20) | 11, 20 (20) |
| 10% of packets are lost | **2.3**, 3.2 (5) | 12, 24 (5) | 1.3, 1.9 (20) | 40, 100 (20) |
| A disk does 300 operations a second; on one machine, flushes take 30 ms | 1.9, 3.1 (10) | 4.0, 6.1 (5) | 1.2, 2.0 (20) | 6.9, 12 (20) |
| A quota of 0.75 cores; on one machine, half of each 100 ms | **2.4**, 15 (19) | 22, 199 (20) | 1.2, 3.5 (20) | 5.8, 11 (20) |
| A stop, and the 8 s after it | 1.8, 3.8 (20) | 1.7, 3.4 (5) | 1.2, 2.8 (20) | 1.9, 4.6 (20) |
| The return from that | **3.1**, 5.8 (20) | 1.2, 3.0 (5) | **6.2**, 12 (20) | 2.4, 4.3 (20) |
| A start with an empty disk | **2.7**, 5.0 (20) | 4.4, 6.6 (5) | **4.4**, 9.0 (20) | 3.1, 6.8 (20) |
| 100,000 timers fall due | 1.6, 3.1 (20) | 40, 84 (5) | **4.1**, 8.3 (20) | 192, 359 (20) |
| Until all those timers have fired, s | 18, 21 | 2.1, 2.3 | 20, 31 | 5.0, 12 |
| `SIGTERM` until exit, s | 0.57, 0.97 (20) | 12, 23 (5) | 0.51, 1.5 (20) | 8.1, 54 (20) |
| The same with 2 million subjects, at 5,000 a second | | | 0.81, 3.5 (10) | 36, 53 (10) |

On a shared machine of 32 cores, three stops just after `tessel bench --subjects 2000000 --rate 2000` took 0.50 to 0.61 s, and three with 2,000 subjects took 0.43 to 0.45 s.

A slow server's work has moved after 1 to 2.5 s. The two that are left then run at up to three times the calm p99 on the slower machines. A return adds catching up to that, for about 4 s.
The first release takes so long to stop that it has next to nothing to catch up on. [The journal](slow-servers.md#measured-side-by-side) has the causes and the doubts.

| The cost of quick failovers | Result |
| --- | --- |
| A calm site of 20 apart, with two cores each, at 50,000 a second | **3 needless failovers in 48 minutes**, where the aim is 2 an hour. All were in the first 9 minutes. Each of 1.45 million commitments ran once. |
| An hour on a machine that other work keeps starving, at 3,000 a second | 38 failovers. Each of 1.08 million commitments ran once, and none was cancelled or left in doubt. Waits reached 15 s. |
| Round trips of 20 ms, or every disk at 300 operations a second and 5,000 events: five sites for 35 s each | No failover, and no server shed. The p99 was at most 124 and 110 ms. |
| A link between two of five servers stalls for 100 to 300 ms, for 20 s: three sites | The longest wait was 0.3 s. One end made 12 links in all, against 56 to 66 in the first release. |
| A server's CPU at idle, in a site of 3 and of 20: median | 14% and 15% of a core, against 7% and 11% |
| The same in a site of 100, with ten to a machine | 20% against 19%. Neither build kept its links up there, so this may only be what the machines had. |

## When a target is out

`go test -tags long ./test -run TargetsOutage -v -timeout 30m -outage 5m -owe-rate 2000 -owing 200000`: 780,000 commitments a run, of 200,000 subjects. None was sent twice, and each that is not in doubt ran once.
The three runs went side by side. In each, three servers, the callers and the target shared ten cores.

| For 5 minutes the target | In doubt | All had run, after its return | Journals' bytes, over a calm run's | Bystanders' p99: calm, in the outage, while catching up |
| --- | --- | --- | --- | --- |
| refuses connections | 0; another run had 3, which it had taken as it closed | 86 s | 1.02 | 5.8, 5.1, 12.4 ms |
| answers 429 | 0 | 84 s | 1.03 | 6.0, 5.1, 12.8 ms |
| answers 503 | 55, each of which got one | 85 s | 1.02 | 5.6, 5.5, 12.6 ms |

`go test -tags long ./test -run '^$' -bench Backlog -benchtime 1000000x -owing 200000 -timeout 30m`: a million open commitments, on virtual machines of 8 cores.

| Figure | Five runs |
| --- | --- |
| Bystanders' p99: calm, and beside the backlog, from 5 s after it was opened | 5.3, 15, 5.0, 4.8, 9.8 ms, and 14, 15, 8.1, 13, 7.2 ms |
| The same when a server is killed, and while catching up | 11 to 14 ms, and 15 to 36 ms |
| The longest wait of a subject that owes, in that failover | 24 to 74 ms |
| `/metrics` | 209 to 251 ms |
| Until all had run | 121 to 194 s |

## Beside PostgreSQL, NATS and etcd

`bench/run --systems tessel,postgres,postgres-heads,nats,etcd --peer-peak 20s --waits 15s`: three servers of four cores, 200,000 subjects, three runs.
Tessel is the first release here. It holds its peak for 3 minutes, and the others for 20 s.

| | Tessel | PostgreSQL | PostgreSQL with epochs | NATS JetStream | etcd |
| --- | --- | --- | --- | --- | --- |
| Peak, thousands a second | 310, 363, 384 | 328, 334, 296 | 191, 200, 194 | 127, 144, 130 | 55, 60, 56 |
| CPU an event at peak, µs | 29, 25, 23 | 16, 15, 17 | 28, 26, 27 | 64, 58, 65 | 68, 62, 66 |
| At 50,000/s: p50, ms | 2.1, 2.3, 2.5 | 2.9, 3.2, 3.1 | 4.2, 3.6, 3.9 | 23, 22, 20 | 9.2, 175, 7.6 |
| The same: p99 of the worst 5 s | 5.9, 6.2, 6.7 | 5.2, 6.4, 5.9 | 9.1, 7.4, 7.5 | 203, 253, 246 | 98, 856, 76 |
| The same: CPU an event, µs, median | 120 | 69 | 80 | 135 | 89 |
| Bytes on disk an event, median | 1,101 | 887 | 898 | 866 | 1,790 |
| Away after a kill at 5,000/s, s | 0.03, 0.03, 0.03 | no failover | no failover | 4.3, 5.5, 7.0 | 1.3, 1.5, 1.2 |
| Away after a freeze, s | 0.44, 0.42, 0.40 | no failover | no failover | 6.5, 6.5, 5.0 | 1.1, 1.8, 1.3 |

That PostgreSQL's only fence is a primary key, and its client does the owner's work on other cores. Tessel's servers also run a handler, remember request ids and chain hashes.
At peak its time goes on [many small costs](many-subjects.md#what-is-left) and on waiting for the shared disk. A slow step is [late at many of twenty hops](slow-steps.md).
[The journal](peer-benchmark.md) has each peer's settings.

## Kept commitments

`tessel bench --local --server-cores 4 --concurrency 16384 --warmup 2s --duration 8s --action process`, or `http`. Each request saves an event and opens a
commitment, and is answered with its settlement. The waits are those of a full queue.

| | A second | CPU each, µs | Until the action starts, p50 | Until the caller knows, p50 and p99 |
| --- | --- | --- | --- | --- |
| An action in the process | 96,000 | 107 | 76 ms | 153, 522 ms |
| By HTTP, on [reused connections](../docs/reference/log-kind.md#reusing-connections) | 66,000 | 161 | 112 ms | 211, 807 ms |
| The same, with `--keys` | 43,000 | 253 | 281 ms | 373, 610 ms |
| In the process, with one caller: without keys, and with | 570, 330 | | 0.9, 2.2 ms | 1.7, 2.5 ms; 3.0, 3.9 ms |
| A PostgreSQL outbox, with the action in its client: without keys, and with | 207,000, 184,000 | 26, 30 | 40, 68 ms | 52, 395 ms; 82, 203 ms |

**Tessel misses its aims of 150,000 a second, and of twice PostgreSQL's rate.** [The journal](cost-of-a-commitment.md#what-is-left) says where the time goes.
PostgreSQL's row is from `bench/run --systems postgres --tests commit,commit-keys --peak 8s`, on another such machine.
`bench/run --targets --baseline V4/tessel` measures every aim for speed beside PostgreSQL and version 4, with holds of 30 s. Its tests of overload offer twice the peak, from callers who wait 2 s.

## Three servers of four cores

The first release, by `tessel bench --local --server-cores 4 --duration 20s`, with 16,384 in flight or at 50,000/s. Three runs each.

| | Peak, thousands a second | At 50,000/s: worst p99, ms | Its CPU an event, µs | A server's memory at peak, MiB |
| --- | --- | --- | --- | --- |
| 200,000 subjects | 303, 411, 396 | 5.7, 6.4, 5.2 | 117, 122, 119 | 773, 719, 783 |
| With `--tls` | 381, 389, 432 | 6.2, 6.0, 5.4 | 126, 128, 131 | 784, 730, 749 |
| 2,000,000 subjects | 321, 335, 361 | 8.8, 7.3, 6.8 | 141, 140, 149 | 2,812, 2,790, 2,851 |
| The tag `first-working`, 4,096 in flight, on another such machine | 91, 99, 101 | 110, 111, 53 | 196, 189, 188 | 777, 755, 795 |

TLS costs less than the runs differ. A step for a subject that does not fit in [`cache_mib`](../docs/reference/configuration.md#memory) must read the disk.
Offered twice its capacity, a site [saves at about its peak rate](overload.md) and refuses the rest.

## Other interfaces

`go test ./test -run '^$' -bench Vehicles -benchtime 70000x`, also with `-tls`: fresh JSON reports of about 800 bytes from 5,000 uneven subjects, on three servers
that are not pinned. Each figure is of three runs. The machine's host withheld cores in the last two.

| Interface | Thousands a second | CPU each, µs | With TLS: thousands a second |
| --- | --- | --- | --- |
| The kind `log`, by the Go client | 65, 66, 41 | 68, 68, 99 | 62, 33, 39 |
| By unary gRPC | 48, 21, 30 | 191, 272, 237 | 42, 29, 28 |
| By HTTP/JSON | 38, 11, 22 | 358, 629, 441 | 36, 22, 31 |
| Read by HTTP, in pages of 100 | 398, 276, 332 | 21, 25, 23 | 333, 267, 270 |
| A typed kind, on the servers | 69, 46, 62 | 175, 224, 188 | 69, 53, 61 |
| On two workers, whose CPU counts too | 76, 35, 60 | 174, 271, 199 | |
| Passed on as a message | 42, 26, 44 | 475, 573, 466 | 45, 35, 46 |
| Set as a timer, and fired; 10,000 a second are offered | 9.6, 8.7, 9.2 | 661, 696, 671 | |
| Synced from 8 tractors | 46, 26, 26 | 73, 93, 93 | |

On one virtual machine of 8 cores, `-bench Followers` delivers 31,000 to 43,000 entries a second to 1,000 followers, and 42,000 to 47,000 with TLS. There, `-bench Feed -feed-rate 20000`
catches up at 604,000 a second by gRPC, and about 185,000 as JSON pages or CloudEvents. A live feed lags by 23 ms.

The next table is of the first release. `go test ./test -run '^$' -bench NAME`: three servers that are not pinned, the median of three runs.

| Load | A second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| The Go client, 1 caller / 256 | 970 / 73,000 | 1.0 / 3.3 | 1.5 / 6.9 |
| Unary gRPC, 256 callers | 56,000 | 4.2 | 10 |
| HTTP/JSON, 256 callers, 200 bytes / 32 KiB | 46,000 / 6,700 | 4.8 / 36 | 15 / 82 |
| One hot subject, 2,048 callers | 176,000 | 11 | 21 |
| New subjects, 2,048 callers | 137,000 | 14 | 34 |
| Small events beside ones of 512 KiB, 64 callers | 12,000 | 5.0 | 11 |
| Commitments opened and settled, 256 callers | 17,200 | 14 | 29 |
| Entries of one journal replayed | 279,000 | | |
| Entries delivered to 1,000 followers of one subject | 56,000 | 18 | 29 |
| Cold journals read, beside writes flat out | 2,700 | 2.3 | 8.9 |
| A feed catching up, gRPC / CloudEvents | 597,000 / 317,000 | | |

The feed was timed at an earlier commit. A live one at 50,000/s lags by 23 ms. The writers' p99 was 5 to 8 ms beside one, except for 180 ms in one run whose host withheld cores.

## The whole fleet on one machine

`tessel-sim run scenarios/NAME.yaml --tractor-program bin/tessel-sim-tractors`: six sites, 24 or 30 servers with four threads each, 3,000 tractors and 50,000 events/s.
Every promise held in every run. Each p99 is that of the worst 5 s. The fleet needs nearly the whole machine, and **meets its limits on p99 only while the shared disk is at its fastest.**
Both columns are from one machine, an hour apart. The first is of an earlier commit, which [ran no faster](fleet-cost.md#the-machine-decides-the-tail) on the slower disk.

| Scenario | Figure | A lone flush takes 0.08 to 0.10 ms | 0.11 to 0.14 ms | Limit |
| --- | --- | --- | --- | --- |
| `peak` | p99, and p99.9 | 6.7 ms, 14 ms | **28 ms, 52 ms** | 10 ms, 50 ms |
| `drain` | The longest drain, and the longest wait of a subject | 0.8 s, 415 ms | 1.5 s, 412 ms | 20 s, 2 s |
| | Bystanders' p99, and that of the worst site | 8.5 ms, 70 ms | **23 ms**, 143 ms | 20 ms |
| | Stale writes refused | 133 | 224 | |
| `long-journal` | The longest wait of a moved subject | 51 ms | 67 ms | 2 s |
| | Bystanders' p99 | 9.4 ms | 14 ms | 20 ms |
| `reconnect-storm` | 4.9 million steps synced in | 12 s | 22 s | 60 s |
| | Bystanders' p99, and that of the storm's site | 9.6 ms, 14 ms | 17 ms, 34 ms | 20 ms |
| With `--tls` | The same three | 13 s, 11 ms, 17 ms | 42 s, **33 ms**, 71 ms | |
| With over 8 million steps | The same three | 18 s, 9.4 ms, 14 ms | **70 s, 29 ms**, 52 ms | |

In the slower runs of the last two rows, the machine's host also withheld 0.2 to 0.3 cores. No storm rejected a step. Offline subjects answered within 72 ms, or 310 ms in the slowest storm.
A simulated tractor's process peaked at 28 to 36 MiB, and a server at 599 MiB.

Version 4 (c1514d8) ran files much like these once each, while a lone flush took 0.17 ms or more, and other work took a few cores. Every promise held, and **every limit on p99 was missed**:
217 ms in `peak`, and for bystanders 667 ms in `drain`, 110 ms in `long-journal` and 67 ms in `reconnect-storm`. The storm's 5.1 million steps synced in **75 s**.

## Failures, restores and moves

`tessel-sim run scenarios/site/NAME.yaml`. The rows from `steady` on were measured on a starved or busy machine, with 24 shards, and before
[witnesses](../docs/internals/architecture.md#witnesses) flushed every position.

| Scenario | Result |
| --- | --- |
| `planned-moves` | A drain of about 20,000 subjects took 1.1 s, with a p99 wait of 11 ms. 100 tractors docked and undocked with 12 ms. |
| `steady` | No failover in 10 minutes at 50,000/s, and at most 861 MiB a server. |
| `heavy-server-lost` | A subject with 10 million entries and 1 MiB of state waited 68 ms at most when its server was killed. |
| `power-cut`, `power-cut-one-missing` | Five servers were off for 2 s. The longest wait was 3.0 s, or 4.1 s when only four came back. |
| `long-silence` | After 10 minutes offline with a reboot, three tractors synced 17,918 steps in 1.3 s. |

After such a cut, the first shard had a leader 0.5 s after the servers were started, and all had three copies after 1.3 s. With one server missing
that took 0.6 s and 34 s, of which 30 s is the wait before a repair.

## On separate machines

Each server had a virtual machine of 4 cores. These spend their own cores on their network, and differ in speed by up to two. A bare round trip has a p99 of 4 to 5 ms,
and a step makes two. [The journal](separate-machines.md) has every run and its commit.

| Run | Result |
| --- | --- |
| An hour at 50,000/s, 12 servers | No failover, and memory flat at 450 MiB. The p99 began and ended at 19 ms. Compaction grew from 0.4 to 2.7% of a server's time, and had not levelled off. |
| The median wait at 50,000/s on 3, 5 and 20 servers, three runs of 10 s in turn | 7.5, 8.8 and 10.2 ms; 10.9, 12.2 and 12.9 ms; 10.6, 10.9 and 11.6 ms. The p99s were 23 to 35 ms. |
| The peak of a site that grew from 3 servers to 6, and to 24, three loads of 10 s | 228,000 to 240,000 a second, and 596,000, 720,000 and 923,000. In the median a server of the larger site does 0.78 as much. One or two of its machines were slow. |
| That site of 24 at 690,000/s | p50 34 ms, but **p99 350 to 740 ms** and waits of 3 s, while [subjects are loaded after a move](many-shards.md#waits-of-seconds-at-the-peak). |

The whole fleet is [120 servers and 3,000 tractors](../scenarios/fleet), with 40 ms between sites. Each tractor was a process, and
the drains had real power loss and a partition. Every promise held, and **every run missed both limits on p99**.

| Run | Calm p99 (limit 10 ms) | Bystanders' p99 (20 ms) | Result |
| --- | --- | --- | --- |
| Storm, 50,000/s | 23 ms | 29 ms; 108 ms in its site | 4.8 million steps synced in 13 s, and none was rejected. Offline subjects answered in 35 ms. |
| Drain, 50,000/s | 21 ms | 25 ms | 12 servers drained in 1.4 s, and no subject on a server waited over 0.6 s. |
| Drain, 150,000/s | 27 ms | 31 ms | 1.5 s, and 0.6 s. |
| Storm, 150,000/s; an earlier commit, and 2 cores a server in five sites | 53 ms | 74 ms; 217 ms in its site | 14.4 million synced in **94 s**, against 60, and none was rejected. That site alone took 26 s on a later commit. |

## Repair

Each server had a virtual machine of 4 cores, under `tessel bench --server … --rate 50000`, whose payloads do not compress. One server was killed, and started again with cold caches.
`tessel status --json` was read twice a second. The answers of each such load were checked.

| Three servers, 48 shards | History | Three copies of new steps, after its start | Then |
| --- | --- | --- | --- |
| An empty disk, 200,000 subjects | 1.4 GB | 5.7 s | The history had come after 32 s. |
| An empty disk, 405,000 subjects | 1.2 to 1.6 GB | 6.6, 7.0 and 7.2 s | |
| The same | 15 GB | 9.2, 10.2 and about 17 s. The last was just after an overload, with more left to seal. | History came at 27 to 67 MiB/s under the load, and 235 MiB/s without. |
| Away for 51 s | 15 GB | Within 15 s, with all its history | It had missed 980 MB, and was sent about 1,080 MB with the live state. |

One of four servers, with 5 GB, was off for five minutes. New steps had three copies 36 s after the kill, and none of its history moved. Back, it had its own shards within 8 s, and the 3.0 GB of segments that it had
missed within 41 s. The p99 was about 20 ms in calm, up to 73 ms while others took its place, and 34 to 197 ms during its return.

With all four servers of `heavy-server-lost` on one such machine, and without its group `heavy`, the subject with 10 million entries waited at most 118 ms for its failover, and 156 ms on the first release. That is one run of each.

The live state moves at 64 MiB/s, so the first figure follows the number of subjects and what is not yet sealed. At 14 TB a server, the list of segments adds 35 MB to it, or half a second.
Those 14 TB take four days at 40 MiB/s and 16 hours at 235 MiB/s, if they do not compress and all go to one server. The scrub then reads 22 MiB/s.

`go test -run '^$' -bench Layout -benchtime 1x ./internal/storage/store -steps 7000000` times one store, on a shared machine. With `-seal=false` it keeps everything on its tape, as earlier releases did.

| | Sealed | On the tape |
| --- | --- | --- |
| Bytes for an event of 200 random bytes | 252 | 343 |
| Bytes for a moving vehicle's VDA 5050 state of 1,060 (`-work vehicles -subjects 3024`) | 153 | 1,185 |
| CPU for sealing an entry on each replica: those two | 1.1 µs, 2.3 µs | |
| A busy subject's whole journal, uncached / cached | 69 / 62 ms | 51 / 31 ms |
| A quiet subject's | 208 / 97 µs | 262 / 48 µs |
| A subject's snapshot and tail | 816 / 124 µs | 435 / 91 µs |
| One shard's whole feed | 550 / 553 ms | 458 / 395 ms |

## As ids pile up

`tessel bench --ids --size 8 --concurrency 8192 --duration 720s`, on three servers of four cores on separate, busy virtual machines. One run.

| Chosen request ids so far | The servers' CPU for a step, over 30 s |
| --- | --- |
| 5 million | 45 µs |
| 10 million | 42 µs |
| 100 million | 54 µs |

Figures in between ranged from 43 to 66 µs. This holds while the ids' [filters](../docs/internals/storage-format.md#sorted-runs) fit in memory.

## As keys pile up

```sh
go build -o bin/ ./cmd/tessel && go run -C bench ./age --tessel ../bin/tessel --stages 400000,4000000
```

It settles commitments with chosen keys on three servers with an archive, and rebuilds a server after each stage. It then takes the archive away, and restores the site.
It fails unless used keys of every age are refused, and new ones granted. Four million take about 7 GB of disk.

## Backups and the archive

For a restore, three servers and `tessel bench --server` at 50,000 events a second shared one machine of eight cores. The servers had `continuous_backup`, `local_history_mib: 512` and a folder archive on the same disk.
All were killed under load, which lost the last 1 to 6 s, and their disks and caches were emptied. *Serving* is from the start of `restore` until 300 new subjects have each saved a step. Each row has three restores.

| Entries | Subjects | Live state | The load, meanwhile | `restore` | Serving |
| --- | --- | --- | --- | --- | --- |
| 2.4 million | 200,000 | 0.9 GB | Stopped | 4 s | 6, 6 and 7 s |
| 12 million | 500,000 | 2.5 GB | Stopped | 10 to 11 s | 16, 19 and 19 s |
| 6.3 million | 200,000 | 1.6 GB | Goes on, with its backlog | 6 s | 34, 18 and 25 s |

In the last row every shard had three copies after 54 to 66 s, and the site had a continuous backup of its own again after about two minutes.

No history is read before the site can start, and the table leaves out the check that follows. But the live state grows with the subjects, until each has its tail there. One founder unpacks all of it, and sends each shard to a second server at full speed.
At the second row's rate, a restore would pass a minute at about 8 GB of live state. That comes sooner with a slower archive or network: on four cores, `restore` alone took 33 s to read 2.5 GB from SeaweedFS on another machine.
The time until serving has not been measured on separate machines with today's copies.

For the next table, three servers of four cores, apart, took the same load, whose payloads do not compress. They had `continuous_backup` and `local_history_mib: 1024`.
The archive was SeaweedFS 4.18 on a fourth machine, beside the load. Each figure is from one run.

| Case | Result |
| --- | --- |
| The continuous backup's age, over 4 calm minutes | 8 s at most |
| The same, with a server killed every 18 s | Up to 37 s. The site itself fell behind, to 46,700 a second. |
| p50, p99 and one server's CPU, with the archive and that backup | 12 ms, 103 ms and 1.8 cores |
| The same with no archive | 11 ms, 39 ms and 1.6 cores |
| A server's segments, while the site sealed about 10 GB in 18 minutes | 0.9 to 1.3 GB, from the second minute |
| Its whole data folder | Level at 2.3 GB from the third minute. With twice the subjects, 3.0 to 3.6 GB. |

`tessel journal verify` read a journal of 1,040,001 entries with cold caches, three times each, on one machine of eight cores:

| The first release | Local segments | Segments in SeaweedFS, on that machine |
| --- | --- | --- |
| 15.9, 15.6 and 12.3 s | 13.3, 13.8 and 13.5 s | 36.6, 25.8 and 24.7 s |

## Sizing

In that hour an event of 200 bytes kept 361 bytes on each of three replicas. That is before [sealing](#repair), which keeps three quarters of it for random bytes, and an eighth for vehicles' JSON. For six sites of 20 servers:

| Mean load of the fleet | A site, a day | A server, a day | A server, a year |
| --- | --- | --- | --- |
| 5,000/s | 78 GB | 3.9 GB | 1.4 TB |
| 15,000/s | 234 GB | 12 GB | 4.3 TB |
| 50,000/s, the peak | 780 GB | 39 GB | 14 TB |

Give a server 2 GiB of memory and two cores or more, and leave room on its disk for the shards of one that fails. Three servers of four cores carry a site's
peak many times over, so it is the disks that set the number of servers.

## Version 6 beside version 5

Version 6 at commit 5dc3f1e3, or ab353f52 for the freeze, and version 5, in three runs each in turn. The command is `tessel bench --local --server-cores 4 --warmup 3s --seed 913`.
[The journal](what-the-fixes-cost.md) has the runs between the two.

| | Flags | Version 6 | Version 5 |
| --- | --- | --- | --- |
| Commitments, thousands a second | `--concurrency 16384 --duration 20s --action process` | 86, 90, 79 | 125, 131, 138 |
| Their p99, ms | The same | 729, 897, 913 | 322, 283, 287 |
| With keys, thousands a second | The same, and `--keys` | 54, 54, 45 | 71, 74, 65 |
| Time away after a freeze, ms | `--rate 50000 --duration 8s --freeze-at 3s` | 77, 110, 111 | 67, 53, 58 |

These were last measured on version 5, in three runs each, at commit b6e89bd; the rows with kills are at 4678621. The first two are of `tessel bench --local --server-cores 4 --warmup 2s --concurrency 16384`.

| | Flags | Result |
| --- | --- | --- |
| Steps a second | `--duration 5s` | 508,000, 383,000, 457,000 |
| CPU for each commitment, µs | `--duration 30s --action process` | 68, 84, 73 |
| Time away over five freezes: median and worst, ms | `bench/failover` `--faults 5 --every 5s --warmup 2s` | 65, 83; 69, 104; 66, 79 |
| Over six kills | `--fault kill --duration 30s --every 5s --warmup 2s` | 82, 120; 110, 157; 105, 134 |
| Until the next action, after those kills | The same | 251, 353; 325, 376; 235, 364 |

## On separate machines, in versions 1 to 5

These machines spend their own cores on their network, and differ in speed by up to two. A bare round trip has a p99 of 4 to 5 ms,
and a step makes two. [The journal](separate-machines.md) has the earlier runs and their commits.

| Run | Version | Result |
| --- | --- | --- |
| Commitments a second on 3 servers, with 12,000 in flight for 30 s; with keys, for 15 s | 5 | 65,000; 34,000 |
| The same on [20](twenty-servers.md), with 72,000 in flight | 5 | 279,000; 132,000, with **p99s of 3.4 and 4.5 s**. Each server keeps **0.64 and 0.59** as many as on three, where the aims are 0.8 and 0.65. |
| The median wait at 50,000/s on 3, 5 and 20 servers, three runs of 10 s in turn | 3 | 7.5, 8.8 and 10.2 ms; 10.9, 12.2 and 12.9 ms; 10.6, 10.9 and 11.6 ms. The p99s were 23 to 35 ms. |
| The peak of a site that grew from 3 servers to 6, and to 24, three loads of 10 s | 3 | 228,000 to 240,000 a second, and 596,000, 720,000 and 923,000. In the median a server of the larger site does 0.78 as much. |
| That site of 24 at 690,000/s | 3 | p50 34 ms, but **p99 350 to 740 ms** and waits of 3 s, while [subjects are loaded after a move](many-shards.md#waits-of-seconds-at-the-peak). |
| An hour at 50,000/s, 12 servers | 1 | No failover, and memory flat at 450 MiB. The p99 began and ended at 19 ms. Compaction grew from 0.4 to 2.7% of a server's time, and had not levelled off. |

The whole fleet is [120 servers and 3,000 tractors](../scenarios/fleet), with 40 ms between sites. It was last run on version 1. Each tractor was a process, and
the drains had real power loss and a partition. Every promise held, and **every run missed both limits on p99**.

| Run | Calm p99 (limit 10 ms) | Bystanders' p99 (20 ms) | Result |
| --- | --- | --- | --- |
| Storm, 50,000/s | 23 ms | 29 ms; 108 ms in its site | 4.8 million steps synced in 13 s, and none was rejected. Offline subjects answered in 35 ms. |
| Drain, 50,000/s | 21 ms | 25 ms | 12 servers drained in 1.4 s, and no subject on a server waited over 0.6 s. |
| Drain, 150,000/s | 27 ms | 31 ms | 1.5 s, and 0.6 s. |
| Storm, 150,000/s; an earlier commit, and 2 cores a server in five sites | 53 ms | 74 ms; 217 ms in its site | 14.4 million synced in **94 s**, against 60, and none was rejected. That site alone took 26 s on a later commit. |

## The latest full runs of each kind

The manual had these tables until version 7. It now gives a line of those that users need. *Apart* means a virtual machine of four cores for each server.

### Kept commitments, in version 3

`tessel bench --local --server-cores 4 --concurrency 16384 --warmup 2s --duration 8s --action process`, or `http`. Each request saves an event and opens a
commitment, and is answered with its settlement. The waits are those of a full queue.

| | Version | A second | CPU each, µs | Until the caller knows: p50 and p99, ms |
| --- | --- | --- | --- | --- |
| By HTTP, on [reused connections](../docs/reference/log-kind.md#reusing-connections) | 3 | 66,000 | 161 | 211, 807 |
| The same, with `--keys` | 3 | 43,000 | 253 | 373, 610 |
| In the process, with one caller: without keys; with | 3 | 570; 330 | | 1.7, 2.5; 3.0, 3.9 |
| A PostgreSQL outbox, with the action in its client: without keys; with | | 207,000; 184,000 | 26; 30 | 52, 395; 82, 203 |

**Tessel misses its aim of twice PostgreSQL's rate.** [The journal](where-a-commitment-goes.md) says where the time goes.
PostgreSQL's row is from `bench/run --systems postgres --tests commit,commit-keys --peak 8s`, on another such machine.
`bench/run --targets --baseline V4/tessel` measures every aim for speed beside PostgreSQL and version 4, with holds of 30 s. Its tests of overload offer twice the peak, from callers who wait 2 s.
Under that load a site [settles](commitments-under-overload.md) 0.86 to 1.1 of its peak, or 0.73 to 0.93 with keys.
With a ninth of a core for each server, and 20,000 keyed commitments offered a second, [it settled](a-starved-site.md) 563 and 650 a second, and other callers' in 0.5 s. It was calm as the load ended.

### Plain steps, beside other systems

`bench/run --systems tessel,postgres,postgres-heads,nats,etcd --tests peak,waits`: 200,000 subjects, three runs. Tessel held its peak for 30 s and PostgreSQL for 6, and their waits were taken for 5 s.
The last three columns are from another day, with 20 s and 15 s, and their p99 is that of the worst 5 s. [The journal](peer-benchmark.md) has each system's settings.

| | Tessel, version 3 | Batched PostgreSQL | PostgreSQL with epochs | NATS JetStream | etcd |
| --- | --- | --- | --- | --- | --- |
| Peak, thousands a second | 341, 397, 360 | 347, 423, 377 | 191, 200, 194 | 127, 144, 130 | 55, 60, 56 |
| CPU an event at peak, µs | 29, 24, 28 | 17, 13, 15 | 28, 26, 27 | 64, 58, 65 | 68, 62, 66 |
| At 50,000/s: p99, ms | 6.5, 6.8, 4.5 | 5.2, 4.4, 4.8 | 9.1, 7.4, 7.5 | 203, 253, 246 | 98, 856, 76 |
| The same: CPU an event, µs, median | 132 | 68 | 80 | 135 | 89 |
| Away after a kill at 5,000/s, s | [See below](../docs/reference/performance.md#time-away) | No failover | No failover | 4.3, 5.5, 7.0 | 1.3, 1.5, 1.2 |
| Away after a freeze, s | | No failover | No failover | 6.5, 6.5, 5.0 | 1.1, 1.8, 1.3 |

**Tessel misses its aims of 2.5 times PostgreSQL's peak and half its p99.** The first PostgreSQL's only fence is a primary key, and its client does the owner's work on other cores.
Tessel's servers also run a handler, remember request ids and chain hashes. Offered twice its capacity, a site [saves at about its peak rate](overload.md) and refuses the rest.

### Time away, in versions 3 and 5

Each cell is the median fault and the worst, in ms, by `bench/failover`.

| Servers | Faults | Version | Request | Action |
| --- | --- | --- | --- | --- |
| 3 | 6 freezes | 5 | 61, 256 | |
| 3 | 4 freezes, with 100,000 open commitments | 5 | 100, 243 | |
| 3 | 4 freezes, with 1,200 subjects of 1 MiB | 5 | 290, 301 | |
| 3 | 9 kills, 5 s apart | 5 | 100, 129 | |
| 3 | 20 kills, with a cold page cache | 5 | 117, 290 | |
| 3 | All are killed, five times: until the load is calm | 5 | **3,364, 4,177** | |
| 20 on one machine | 9 freezes of a rack of six or seven, on a build that waits for a fourth server as this one does | 5 | **242, 353** | 250, 418 |
| 3 apart | 21 freezes | 3 | 107, 485 | 113, 412 |
| 3 apart | 23 partitions | 3 | 177, 485 | 166, 422 |
| 20 apart | 23 partitions | 3 | 125, 164 | 92, 209 |
| 3 apart | 20 kills, 27 s apart | 3 | 321, **26,962** | 250, 18,141 |
| 20 apart | 22 kills, 4 s apart | 3 | **1,627**, 2,579 | 1,516, 2,337 |
| 3 apart | 16 power losses, 9 s apart | 3 | **4,280, 34,937** | 3,541, 31,159 |
| 5 apart | 19 power losses, 9 s apart | 3 | **3,909, 31,722** | 3,561, 26,158 |
| On one machine of 8 cores | 25 freezes at 5,000 a second: subjects on workers; on tractors | 3 | 66, 232; 59, 86 | |

Those of version 5 are from several builds, and those of three servers were traced. The journal has them, for [three](ready-for-the-next-failure.md) and [twenty](twenty-servers.md).
With three apart, each machine had four more cores for its network.

### Slow servers, stops and returns, in version 3

Last measured on version 3. Each figure is the p99 of the worst 5 s over the calm p99 of the same run: the median, the worst, and in brackets the number of faults. The aim is a median of 2.

Apart, the load is `tessel bench` at 50,000 events a second, and the calm p99 is mostly 25 to 60 ms. *One machine* is one of those, shared by three servers and the load.
Its slow servers are `tessel-sim run scenarios/site/slow-NAME.yaml`, at 4,000 a second, and its other rows are at 10,000.

| Event | Three apart | One machine |
| --- | --- | --- |
| Packets are 40 ms late, from 2 s on | 1.9, 4.6 (10) | 1.2, 2.3 (20) |
| 10% of packets are lost | **2.3**, 3.2 (5) | 1.3, 1.9 (20) |
| A disk does 300 operations a second; on one machine, flushes take 30 ms | 1.9, 3.1 (10) | 1.2, 2.0 (20) |
| A quota of 0.75 cores; on one machine, half of each 100 ms | **2.4**, 15 (19) | 1.2, 3.5 (20) |
| A stop, and the 8 s after it | 1.8, 3.8 (20) | 1.2, 2.8 (20) |
| The return from that | **3.1**, 5.8 (20) | **6.2**, 12 (20) |
| A start with an empty disk | **2.7**, 5.0 (20) | **4.4**, 9.0 (20) |
| 100,000 timers fall due | 1.6, 3.1 (20) | **4.1**, 8.3 (20) |
| Until all those timers have fired, s | 18, 21 | 20, 31 |
| `SIGTERM` until exit, s | 0.57, 0.97 (20) | 0.51, 1.5 (20) |
| The same with 2 million subjects, at 5,000 a second | | 0.81, 3.5 (10) |

| The cost of quick failovers | Result |
| --- | --- |
| A calm site of 20 apart, with two cores each, at 50,000 a second | **3 needless failovers in 48 minutes**, where the aim is 2 an hour. Each of 1.45 million commitments ran once. |
| An hour on a machine that other work keeps starving, at 3,000 a second | 38 failovers. Each of 1.08 million commitments ran once, and none was cancelled or left in doubt. Waits reached 15 s. |
| Round trips of 20 ms, or every disk at 300 operations a second and 5,000 events: five sites for 35 s each | No failover, and no server shed. The p99 was at most 124 and 110 ms. |

### A lost room, in version 5

`tessel-sim run scenarios/site/rooms.yaml` has seven servers in two near [rooms](../docs/rooms.md) and one 40 ms away, at 8,300 steps a second. These are three runs of version 5, on one quiet 32-core AMD EPYC.

| Figure | Result |
| --- | --- |
| Time away when a near room is killed | 397 to 417 ms |
| When it freezes | 486 to 491 ms |
| When the far room is killed or cut off | No subject moves |
| Median wait with no faults | 3.4 to 3.6 ms; 3.1 to 3.5 ms if the third room is near |

### Outages of a target, in version 3

Last measured on version 3, by `go test -tags long ./test -run TargetsOutage -v -timeout 30m -outage 5m -owe-rate 2000 -owing 200000`: 780,000 commitments a run, of 200,000 subjects. None was sent twice, and each that is not in doubt ran once.
The three runs went side by side. In each, three servers, the callers and the target shared ten cores.

| For 5 minutes the target | In doubt | All had run, after its return | Journals' bytes, over a calm run's | Bystanders' p99: calm, in the outage, while catching up |
| --- | --- | --- | --- | --- |
| refuses connections | 0; another run had 3, which it had taken as it closed | 86 s | 1.02 | 5.8, 5.1, 12.4 ms |
| answers 429 | 0 | 84 s | 1.03 | 6.0, 5.1, 12.8 ms |
| answers 503 | 55, each of which got one | 85 s | 1.02 | 5.6, 5.5, 12.6 ms |

`go test -tags long ./test -run '^$' -bench Backlog -benchtime 1000000x -owing 200000 -timeout 30m`: a million open commitments, on virtual machines of 8 cores.

| Figure | Five runs |
| --- | --- |
| Bystanders' p99: calm, and beside the backlog, from 5 s after it was opened | 5.3, 15, 5.0, 4.8, 9.8 ms, and 14, 15, 8.1, 13, 7.2 ms |
| The same when a server is killed, and while catching up | 11 to 14 ms, and 15 to 36 ms |
| The longest wait of a subject that owes, in that failover | 24 to 74 ms |
| `/metrics` | 209 to 251 ms |
| Until all had run | 121 to 194 s |

### Other interfaces, in versions 6 and 7

Version 7 and version 6, in three runs each in turn, by `go test ./test -run '^$' -bench 'Vehicles|Blocks' -benchtime 120000x`, also with `-tls`: fresh JSON reports of about 800 bytes from 5,000 uneven subjects.
Three servers shared eight cores with their callers, and four such sites shared one disk. Each run took 2 to 9 s, and runs of one build differ by up to a third.

| Interface | Thousands a second | CPU each, µs | Version 6: thousands a second | µs |
| --- | --- | --- | --- | --- |
| The kind `log`, by the Go client | 49, 43, 53 | 74, 81, 68 | 45, 40, 38 | 84, 83, 76 |
| With TLS | 48, 42, 51 | 77, 84, 72 | 45, 40, 37 | 87, 86, 81 |
| By unary gRPC | 22, 20, 25 | 202, 213, 184 | 20, 18, 22 | 213, 221, 206 |
| With TLS | 22, 20, 24 | 206, 223, 192 | 20, 18, 21 | 219, 228, 209 |
| By HTTP/JSON | 17, 19, 24 | 281, 267, 211 | 21, 16, 21 | 235, 294, 234 |
| With TLS | 16, 17, 22 | 304, 303, 233 | 19, 15, 19 | 256, 326, 259 |
| With events of 32 KiB (`HTTPSend`) | 4.2, 4.9, 5.1 | 1,428, 1,234, 1,209 | 3.9, 3.4, 4.2 | 1,529, 1,578, 1,199 |
| Read by HTTP, in pages of 100 | 258, 300, 323 | 23, 20, 19 | 343, 262, 323 | 18, 23, 19 |
| A typed kind, on the servers | 37, 38, 46 | 170, 167, 140 | 39, 34, 41 | 157, 178, 151 |
| Its commitments | 26, 22, 27 | 238, 261, 216 | 24, 20, 18 | 279, 302, 281 |
| With keys | 25, 19, 22 | 239, 325, 266 | 19, 15, 16 | 313, 393, 359 |
| States of 250 KB | 24, 26, 34 | 282, 258, 196 | 30, 25, 33 | 219, 268, 196 |
| On two workers, whose CPU counts too | 33, 37, 42 | 189, 174, 152 | 29, 29, 43 | 216, 199, 133 |
| Their commitments | 21, 23, 28 | 318, 294, 242 | 23, 16, 20 | 291, 404, 336 |
| With keys | 11, 13, 15 | 618, 569, 476 | 12, 9.3, 11 | 611, 751, 618 |
| States of 250 KB | 23, 26, 30 | 299, 265, 228 | 25, 22, 36 | 269, 292, 177 |
| Passed on as a message | 17, 18, 21 | 432, 401, 352 | 17, 13, 19 | 415, 532, 376 |
| Set as a timer, and fired; 10,000 a second are offered | 8.9, 8.9, 9.0 | 585, 580, 560 | 8.1, 7.6, 8.9 | 603, 657, 547 |

On version 3, eight tractors synced 26,000 to 46,000 steps a second. On one virtual machine of 8 cores, `-bench Followers` delivers 31,000 to 43,000 entries a second to 1,000 followers, and 42,000 to 47,000 with TLS. There, `-bench Feed -feed-rate 20000`
catches up at 604,000 a second by gRPC, and about 185,000 as JSON pages or CloudEvents. A live feed lags by 23 ms.

### Go and TypeScript, in version 5

Version 5. A [TypeScript](../docs/typescript.md) kind beside the built-in one, as the median and range of three runs of 8 s, in turn. Children share their server's four cores. A second such site ran on the machine's other cores, and the same disk.

| | Flags | Go | TypeScript |
| --- | --- | --- | --- |
| p99 at a terminal's 8,300 events/s, ms | `--rate 8300` | 7.1 (6.3 to 11.3) | 8.7 (7.5 to 10.4) |
| Time away when a server freezes, ms | `--rate 8300 --freeze-at 4s` | 56 (54 to 57) | 59 (56 to 65) |
| Steps a second | `--concurrency 1024` | 127,000 (117,000 to 130,000) | 65,000 (65,000 to 78,000) |
| Commitments a second | `--concurrency 1024 --action process` | 60,000 (56,000 to 63,000) | 29,000 (29,000 to 34,000) |

The last two rows are not Go's peaks, which need more requests in flight. The command is `tessel bench --local --server-cores 4 --subjects 50000 --warmup 2s --duration 8s`,
with `--app sdk/typescript/test/apps/bench.ts` for TypeScript.

### Repair, in version 3

Last measured on version 3, apart, under `tessel bench --server … --rate 50000`, whose payloads do not compress. One server was killed, and started again with cold caches.

| Three servers, 48 shards | History | Three copies of new steps, after its start | Then |
| --- | --- | --- | --- |
| An empty disk, 200,000 subjects | 1.4 GB | 5.7 s | The history had come after 32 s. |
| An empty disk, 405,000 subjects | 1.2 to 1.6 GB | 6.6, 7.0 and 7.2 s | |
| The same | 15 GB | 9.2, 10.2 and about 17 s. The last was just after an overload, with more left to seal. | History came at 27 to 67 MiB/s under the load, and 235 MiB/s without. |
| Away for 51 s | 15 GB | Within 15 s, with all its history | It had missed 980 MB, and was sent about 1,080 MB with the live state. |

The live state moves at 64 MiB/s, so the first figure follows the number of subjects and what is not yet sealed.
14 TB of history would take four days at 40 MiB/s and 16 hours at 235 MiB/s, if it does not compress and all goes to one server.

### Request ids, in version 3

Last measured on version 3, by `tessel bench --ids --size 8 --concurrency 8192 --duration 720s`, on three servers of four cores on separate, busy virtual machines. One run.

| Chosen request ids so far | The servers' CPU for a step, over 30 s |
| --- | --- |
| 5 million | 45 µs |
| 10 million | 42 µs |
| 100 million | 54 µs |

Figures in between ranged from 43 to 66 µs. This holds while the ids' [filters](../docs/internals/storage-format.md#sorted-runs) fit in memory.

### Keys, in version 5

```sh
go build -o bin/ ./cmd/tessel && go run -C bench ./age --tessel ../bin/tessel --stages 400000,2000000,4000000,8000000
```

It settles commitments with chosen keys on three servers with an archive, and rebuilds a server after each stage. It then takes the archive away, and restores the site.
It fails unless used keys of every age are refused, and new ones granted. Four million take about 5 GB of disk.

One run of version 5, with the servers and their caller on four cores of a busy machine. Sizes are for one server, and leave out its entry logs.

| Commitments | Live state | Rebuild | [Digests](../docs/internals/sealed-keys.md) | The servers' CPU for each |
| --- | --- | --- | --- | --- |
| 400,000 | 33 MB | 4.0 s | 11 MB in 36 files | 144 µs |
| 2 million | 21 MB | 5.2 s | 69 MB in 76 | 175 µs |
| 4 million | 31 MB | 6.6 s | 140 MB in 71 | 169 µs |
| 8 million | 63 MB | 6.0 s | 278 MB in 108 | 150 µs |

### Restores and the archive, in version 3

Last measured on version 3. For a restore, three servers and `tessel bench --server` at 50,000 events a second shared one machine of eight cores. The servers had `continuous_backup`, `local_history_mib: 512` and a folder archive on the same disk.
All were killed under load, which lost the last 1 to 6 s, and their disks and caches were emptied. *Serving* is from the start of `restore` until 300 new subjects have each saved a step. Each row has three restores.

| Entries | Subjects | Live state | The load, meanwhile | `restore` | Serving |
| --- | --- | --- | --- | --- | --- |
| 2.4 million | 200,000 | 0.9 GB | Stopped | 4 s | 6, 6 and 7 s |
| 12 million | 500,000 | 2.5 GB | Stopped | 10 to 11 s | 16, 19 and 19 s |
| 6.3 million | 200,000 | 1.6 GB | Goes on, with its backlog | 6 s | 34, 18 and 25 s |

In the last row every shard had three copies after 54 to 66 s, and the site had a continuous backup of its own again after about two minutes.

No history is read before the site can start, and the table leaves out the check that follows. But the live state grows with the subjects, until each has its tail there. One founder unpacks all of it, and sends each shard to a second server at full speed.
At the second row's rate, a restore would pass a minute at about 8 GB of live state. That comes sooner with a slower archive or network: on four cores, `restore` alone took 33 s to read 2.5 GB from SeaweedFS on another machine.
The time until serving has not been measured on separate machines.

For the next table, three servers of four cores, apart, took the same load, whose payloads do not compress. They had `continuous_backup` and `local_history_mib: 1024`.
The archive was SeaweedFS 4.18 on a fourth machine, beside the load. Each figure is from one run.

| Case | Result |
| --- | --- |
| The continuous backup's age, over 4 calm minutes | 8 s at most |
| The same, with a server killed every 18 s | Up to 37 s. The site itself fell behind, to 46,700 a second. |
| p50, p99 and one server's CPU, with the archive and that backup | 12 ms, 103 ms and 1.8 cores |
| The same with no archive | 11 ms, 39 ms and 1.6 cores |
| A server's segments, while the site sealed about 10 GB in 18 minutes | 0.9 to 1.3 GB, from the second minute |
| Its whole data folder | Level at 2.3 GB from the third minute. With twice the subjects, 3.0 to 3.6 GB. |

### Listings, in version 7

```sh
go test ./test -run '^$' -bench Listings -benchtime 1x
```

Three servers of version 7 and their caller shared a quiet machine of 32 cores. Every subject has two labels, one in ten is late, and one in twenty owes a crane something.
Each figure is the median of 11 listings, by the command line unless it says HTTP. The range is over three runs.

| Listing | Returns | 200,000 subjects | 2 million |
| --- | --- | --- | --- |
| `--label vessel=aurora` | 1,000 | 15 to 18 ms | 22 to 35 ms |
| The same, with a label that every subject has | 1,000 | 21 to 24 ms | 28 to 36 ms |
| `--label vessel=aurora --late --all-sites`, with one site | 100 | 7 to 12 ms | 9 to 14 ms |
| That vessel's late ones, by HTTP | 100 | 4 to 6 ms | 4 to 7 ms |
| The 50 most overdue, by HTTP | 50 | 4 ms | 8 to 11 ms |
| `--destination crane-14` | 100 | 22 to 29 ms | 30 to 42 ms |
| For comparison, `--state open --action none`, which has no index | 0 | 48 to 52 ms | 820 to 1,160 ms |

The slowest single listing with an index took 100 ms.

**A due time is not free.** A step that sets one on a subject with two labels cost the servers 87 to 88 µs of CPU on the small site, where a step that sets none cost 32 to 34.
On the large site it cost 274 to 344 µs, against 74 to 83. Each of 200,000 subjects took one step. That was before replicas [cached labels](cost-of-a-due-time.md), which took a third off a replica's part. Set a due time where a job starts to wait, and not in every step.

### Expiry, in version 7

Version 7. `go test -tags long ./test -run '^$' -bench Expiry -benchtime 1x` holds three servers at one terminal's peak, 8,300 steps of 1 KiB a second, and lets 500,000 entries [expire](../docs/expiry.md) as fast as they will.
The servers share the cores. A cycle is that, and then a rest until as many steps have been saved, as in the long run.

| Three runs each | On 32 cores and a disk | On nine cores, in memory |
| --- | --- | --- |
| Entries that expire a second | 53,000 to 70,000 | 51,000 to 69,000 |
| The steps' p99 before and after | 5.9 to 7.6 ms | 6.7 to 11.3 ms |
| While entries expire | 9.8, 16.6 and 19.9 ms | 9.9, 10.9 and 13.2 ms |
| Over a cycle | | 7.4, 7.6 and 9.5 ms |

`go test -tags long ./test -run HistoryExpires -v -timeout 2h -expiry-run 1h -expiry-period 4m` saves 100 steps a second for an hour, with SeaweedFS for an archive and a fault each minute.
In the thirds of that hour the three disks took at most 111, 115 and 109 MiB together, and the archive's objects 106, 116 and 108.

### The console

By `go test -tags long ./test -run Console -v`, on an earlier version.

A site of three servers held 203,000 subjects, and 100 commitments in doubt and overdue. Each page was loaded afresh nine times, and
timed until all of its cards were filled. The servers and Chromium shared a 32-core AMD EPYC with other work, at a load average of 77 to 100.

| Page | Median | Slowest |
| --- | --- | --- |
| Attention | 182 ms | 309 ms |
| Subjects, unfiltered | 159 ms | 179 ms |
| Subjects by the start of a name, found or not | 131 ms, 121 ms | 162 ms, 136 ms |
| Subjects by host | 141 ms | 164 ms |
| Commitments by key | 129 ms | 151 ms |
| A subject | 138 ms | 153 ms |
| Fleet, with no tractors | 119 ms | 161 ms |

Listing all 203,000 through the API took 2.2 s.

### A tractor's memory

One run each of an earlier version, on 16 shared cores. [Version 7](../docs/reference/tractors.md#memory) takes [more](tractor-memory.md#version-7-beside-version-6).

| Peak resident memory, in MiB | Ten minutes offline at 10 steps a second, and a sync | 40,000 steps in 20 s, which fills the memory of ids | The executable's part of either |
| --- | --- | --- | --- |
| `tessel-edge`, as released | 27 | 31 | 17 |
| `tessel-edge`, from a plain `go build` | 32 | 36 | 21 |
| `tessel edge`, as released | 36 | 40 | 26 |
| `tessel edge`, from a plain `go build` | 42 | 47 | 32 |
