# On separate machines

## Problem

On one machine, servers share a disk and packets cost little. The aim was an hour at the peak, then 120 servers and 3,000 tractors at 50,000 events/s and at
three times that, and a site's throughput at 3 to 20 servers. [Earlier runs](#earlier-runs) had too few cores, and left the causes of their waits open.

## Machines

Virtual machines with AMD EPYC cores and 4 GiB a core, **one for each server** unless a row says otherwise. Tractors were a process each, on machines of 8 cores, with their spools in memory.
Each site's callers had a machine of 4 cores. There was no TLS. A site of 20 had 20 shards, except where throughput was measured.

Packets go through tunnels that use the machines' own cores, about half as much as the servers do. Machines differ in speed by up to two, and their host withheld
about 1% of most and up to 27% of some ("stolen" below). A probe on each machine timed an echo of 1,000 bytes over TCP, and on servers a flush of 4 KiB, every 10 or 20 ms.

**A machine is full long before it says so.** The host counts its own work for a machine against that machine's cores. Machines of 4 cores that were 40% busy by their own count
were at 74% by the host's, and 52% was 88%. Those of 2 cores were at the host's cap at 63%, and their echo's p99 rose from 5 to 17 ms.

## An hour at 50,000 events/s

Twelve servers of `tessel serve` with 4 cores each and 12 shards, and `tessel bench --rate 50000 --duration 1h --windows` on a thirteenth machine. The build was 572fe10, with that flag and a line that logged Pebble's counters.

All 180 million events were saved, with no error or wrong answer. p50 was 12.7 ms, p99 21.6 ms, p99.9 30 ms and the longest wait 183 ms. No peer fell silent and no write was fenced.

| minutes | median window's p50, ms | its p99 | worst window's p99 | a server's mean memory, MiB | its most | CPU an event, µs | stolen, % | echo's p99, ms | a server's compaction, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 5 | 12.3 | 19.4 | 23 | 426 | 456 | 164 | 1.0 | 4.2 | 0.15 |
| 5 to 10 | 12.8 | 20.2 | 26 | 441 | 457 | 171 | 1.3 | 4.4 | 0.34 |
| 10 to 15 | 12.8 | 20.1 | 33 | 447 | 461 | 173 | 1.0 | 4.4 | 0.53 |
| 15 to 20 | 12.6 | 20.0 | 23 | 448 | 473 | 175 | 1.2 | 4.6 | 0.74 |
| 20 to 25 | 13.2 | 21.4 | 31 | 451 | 471 | 175 | 1.7 | 5.0 | 0.91 |
| 25 to 30 | 13.3 | 22.3 | 28 | 452 | 472 | 179 | 2.1 | 5.2 | 0.98 |
| 30 to 35 | 13.4 | 21.6 | 34 | 450 | 472 | 177 | 2.1 | 4.8 | 1.19 |
| 35 to 40 | 13.2 | 24.1 | 35 | 453 | 472 | 175 | 2.9 | 4.5 | 1.31 |
| 40 to 45 | 12.4 | 19.4 | 23 | 453 | 474 | 179 | 1.6 | 4.4 | 1.42 |
| 45 to 50 | 12.6 | 19.3 | 23 | 453 | 472 | 176 | 0.8 | 3.8 | 1.54 |
| 50 to 55 | 12.3 | 18.6 | 20 | 454 | 472 | 174 | 0.5 | 3.6 | 1.61 |
| 55 to 60 | 12.5 | 19.1 | 31 | 456 | 472 | 173 | 0.9 | 4.0 | 1.80 |

**Memory is flat, and the p99 does not drift:** it ends where it began. Its swell in the middle follows the machines. Over the 720 windows, its rank correlation is 0.82 with stolen time,
0.79 with the flush's p99 and 0.78 with the echo's, but -0.17 with time.

Compaction does grow with the store, from 0.4 to 2.7% of a server's time, and had not levelled off. That is too little to show here. It may have added to
[the earlier hour's creep](#an-hour-on-nine-servers), on machines with nothing to spare. An hour cannot say where it ends.

The data folders ended at 196 GB, which is **361 bytes for each event on each replica**, or 1,083 in all. The disks were written 3.0 times that much.

## The whole fleet

120 servers in six sites, 3,000 tractors and 200,000 subjects, with a round trip of 40 ms between sites. The files are in [scenarios/fleet](../scenarios/fleet), and each column is one run.
The clocks were set before each run and measured after it. They ended at most 12 ms apart, give or take 3, and the runs declared 40 ms.

In the drains, three servers lost their power and their unflushed writes within 2 s of the drain's start, for 11 s. Two others were partitioned for 11 s at 61 s.

**`tessel-sim check` found every promise kept in each run. Each missed both limits on p99.**

| | limit | storm | drain | drain, triple | storm, triple | drain, triple |
| --- | --- | --- | --- | --- | --- | --- |
| events a second | | 50,000 | 50,000 | 150,000 | 150,000 | 150,000 |
| commit | | f7f41d4 | f7f41d4 | f7f41d4 | 572fe10 | 572fe10 |
| a server's cores | | 4 | 4 | 4 | 4 in site 1, else 2 | 4 in site 1, else 2 |
| steps saved | | 14,503,693 of 14,505,099 | all 4,993,689 | all 14,981,345 | 43,518,322 of 43,522,576 | all 14,981,463 |
| p50 | | 6.8 ms | 7.5 ms | 9.4 ms | 19 ms | 21 ms |
| calm p99 | 10 ms | **23 ms** | **21 ms** | **27 ms** | **53 ms** | **55 ms** |
| bystanders' p99 | 20 ms | **29 ms** | **25 ms** | **31 ms** | **74 ms** | **86 ms** |
| the same in site 1 | | 108 ms | 21 ms | 30 ms | 217 ms | 27 ms |
| the same in the others | | 14 to 31 ms | 21 to 31 ms | 25 to 44 ms | 58 to 68 ms | 88 to 131 ms |
| sync of 800 tractors, none rejected | 60 s | 13 s for 4.8 million | | | **94 s** for 14.4 million | |
| `answer` for the offline tractors | 1 s | 35 ms | | | 55 ms | |
| drain of 12 servers | 60 s | | 1.4 s | 1.5 s | | 3.6 s |
| longest wait of a subject on a server | 2 s | | 0.55 s | 0.56 s | | 0.80 s |
| commitments in doubt | 0.5% | | none | none | | none |
| away: power, partition | | | 0.6 s, 0.9 s | 0.5 s, 1.0 s | | 1.1 s, 1.3 s |
| the generator's lateness: p99, most | | 1.5, 50 ms | 1.9, 40 ms | 5.3, 188 ms | 2.4, 126 ms | 3.4, 193 ms |
| largest server, largest tractor | | 450, 33 MiB | 324, 32 MiB | 415, 33 MiB | 455, 54 MiB | 369, 45 MiB |

Time away counts from when a fault was asked for. Making it took up to 0.9 s for power and 1.5 s for a partition, so those figures may be too high by that much.
At f7f41d4 the tractors ran `tessel-sim-tractors`, and before that the larger `tessel-sim`. In the last two columns the machines of 2 cores were at their cap.

Of the first storm's 1,406 unsaved steps, 197 expired in an offline tractor's inbox and 1,209 were refused as offline until their callers gave up. The triple storm's build could not yet sort its 4,254,
which are three times as many, and none was a bystander's. No peer fell silent in either storm.

### The triple storm's slow end

94% of the backlog was saved within 30 s. By the disks' writes, the rest crawled mostly on three servers, of which one lost 16% of its time to the host. The storm's
[credit](reconnect-storm.md#a-tolerance-for-jitter) takes such uneven latency for its own doing. A fix was tried, and cost the bystanders too much.

That site's storm was run again by itself at f7f41d4, on other machines of 4 cores, which lost at most 2% during the sync (`one-site-storm-triple.yaml`). Every promise held.
**The 14.4 million steps synced in 26 s**, with a bystanders' p99 of 39 ms and a calm one of 20. With 6.5 million it was 15 s, 34 ms and 17 ms.
Both the machines and the build differed, so this does not show the slow end gone. Nor did it repeat the 108 ms that site 1 had in the first 5 s of the fleet's smaller storm, which was not traced.

## Where a calm wait goes

`one-site-calm.yaml` is one site of 20 at its share of the load, 8,333/s. Each row is one run, and covers all 35 s of it. Switches that were never committed turned parts of the consensus off.

| servers | commit, and what was off | p50, ms | p99 | echo's p50, p99 | flush's p50, p99 | stolen, % | servers' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sharing three machines of 8 cores | 572fe10 | 13.6 | 23 | 2.9, 7.3 | 0.5, 1.7 | 0.8 | 8.9 |
| the same, with data on a loop device | 572fe10 | 13.3 | 22 | 2.3, 6.2 | 0.7, 2.4 | 0.4 | 8.3 |
| 2 cores each | 572fe10 | 13.1 | 25 | 1.7, 4.9 | 0.5, 1.8 | 1.2 | 7.8 |
| | 6b6e974, keeping step | 10.9 | 29 | 2.0, 7.9 | 0.6, 2.4 | 4.1 | 10.0 |
| | 6b6e974, all pacing | 9.3 | 28 | 1.9, 12.9 | 0.6, 2.4 | 4.5 | 9.9 |
| | 6b6e974, waiting for witnesses | 9.4 | 28 | 2.1, 6.2 | 0.6, 2.5 | 3.5 | 8.0 |
| 4 cores each | 6b6e974 | 13.1 | 22 | 1.9, 4.3 | 0.5, 1.3 | 1.8 | 11.2 |
| | 6b6e974, holding notes to witnesses for the next round | 12.3 | 25 | 2.0, 4.2 | 0.5, 1.4 | 2.4 | 11.8 |
| | 6b6e974, all pacing | 7.8 | 18 | 1.9, 4.6 | 0.5, 1.5 | 2.3 | 15.9 |
| | 6b6e974, waiting for witnesses | 8.2 | 14 | 1.8, 3.8 | 0.5, 1.2 | 1.3 | 10.5 |
| | **908defe** | **7.1** | **14** | 1.6, 3.8 | 0.4, 1.1 | 1.0 | 15.0 |

- **The network is most of the least wait.** A step takes three round trips, to the leader, a follower and a witness, and two flushes. With the generator's 0.45 ms, that is 6 to 7 ms here. The witnesses' round is over 2 ms of it.
- **Pacing added 5 ms, and that was the servers' doing.** Each led one shard, yet held its flush for peers a round trip away, and left a gap before both of a step's rounds.
  Since 92792f9 such a server does not keep step, and a quick disk gets a short gap. The median is now 1 ms above the least, for a third more CPU.
- **The rest of the tail follows the machines.** One bare round trip has a p99 of 4 to 5 ms, and a step makes three, so a p99 of 10 ms is hardly to be had on this network.
  The whole fleet's 21 to 23 ms had more stolen time than this site's 14, up to 27% on a machine.
- **Sharing machines, the loop device and the generator were wrong guesses.** The first two changed little, and the generator's p99 was 1.1 ms.

So of the [earlier fleet's](#the-fleet-on-27-machines) 43 to 45 ms, 22 to 25 were repeated here. The rest was probably the host's cap: those machines were up to 77% busy by their own count, and machines at the cap gave 53 ms above.

## Throughput of one site

Servers of 4 cores, with four shards each. Two to seven machines of 8 cores ran `tessel bench --duration 20s` at once, sharing 200,000 subjects and 4,096 requests in flight for each server. None of those was over 45% busy.

| servers | steps a second at 908defe, three runs | median | servers' CPU a step, µs | p99 | one run at 2d3f56f |
| --- | --- | --- | --- | --- | --- |
| 3 | 264,000, 235,000, 219,000 | 235,000 | 25 to 31 | 0.16 to 0.23 s | 175,000 |
| 6 | 344,000, 363,000, 306,000 | 344,000 | 33 to 35 | 0.20 to 0.64 s | 306,000 |
| 12 | 296,000, 439,000, 437,000 | 437,000 | 41 to 57 | 2.5 to 14 s | 385,000 |
| 20 | 659,000, 497,000, 571,000 | 571,000 | 44 to 51 | 3.6 to 13 s | 613,000 |

Throughput rises at each size, but **far less than the servers do:** 2.4 times for 6.7 times as many. From 6 on a step also has witnesses, and in a larger site each message carries less.
From 12 on, the site included one slow machine, whose server took 25 to 40% more CPU than the rest for as many shards. A closed loop runs at the pace of its slowest shard and piles its requests up there,
which would explain a p99 of seconds beside a p50 of 24 to 34 ms. That was not traced further. With one shard for each of 20 servers, a run at 2d3f56f saved 502,000.

Eight more runs at 2d3f56f are no result, because the script started some machines 10 s late. In two of them a bench reported a subject that was not at an acknowledged position.
The logs show that seven of the previous site's 12 servers still ran when that bench began, so they could acknowledge its first steps. The script then erased them, and founded a new site on the same addresses.
No other change of size left a majority of the old site within a bench's reach. The same late start with no old site gave no error in two runs of seven benches.

## Earlier runs

These had fifteen machines, nine of 4 cores and six of 2, until the fleet had 27 of 8. Their host withheld up to 10%. Only the last fleet had a delay between sites. Servers on one machine had the same rack.

### An hour on nine servers

Three had 4 cores, and six had 2 and were nearly full (e913265). All 180 million events were saved with no failover. p50 was 10.2 ms, p99 32 ms, p99.9 48 ms and the longest wait 486 ms.
Memory was flat at 520 MiB, and at most 545. After the first five minutes the median window's p99 crept from 27 to 35 ms, while the p50 did not, and nothing was recorded that could say why.
The data folders ended at 192 GB, and the disks were written 3.7 times that much. The servers took 148 µs of CPU an event.

### One site of the fleet

The files are in [scenarios/fleet](../scenarios/fleet). A site's 20 servers, with two threads each, shared three machines of 4 cores, and its tractors and
callers two more. **`tessel-sim check` found every promise kept in every run. No run met its limits on p99.** The machines were nearly full before any fault.

In the drains, one machine lost its power, and with it all unflushed writes, 0.2 s after two servers were asked to drain. It stayed off for 10 s. Later another was
partitioned for 10 s. Each held a third of the site, far more than the 2% that was meant. Every step was saved.

| `one-site-drain`, 8,333/s | commit | calm p99 | bystanders' p99 | drain | away: power, partition |
| --- | --- | --- | --- | --- | --- |
| Servers on four machines, one off for 19 s; the tractors' one machine overloaded | a2cda33 | 667 ms | 705 ms | 2.8 s | 1.2 s, 0.8 s |
| As described | 3044591 | 60 ms | 11.2 s | 11.7 s | **12.4 s, 12.3 s** |
| With the witnesses' fix below | 725abfa | 99 ms | 1.6 s | 1.1 s | 0.9 s, 1.7 s |
| The same at 25,000/s (`-triple`) | 725abfa | 554 ms | 11.5 s | 2.1 s | 1.6 s, 7.9 s |

The p99 is that of the worst 5 s. In the last row the site saved 15,000 to 35,000 steps a second through the partition, on two thirds of its cores, while some
steps waited up to 17 s. That looks like overload, but it was not traced.

| `one-site-storm`, 5 million steps, none rejected | commit | calm p99 | bystanders' p99 | sync | `answer` |
| --- | --- | --- | --- | --- | --- |
| The callers had no more right to a core than each of 400 tractors, and ran 5.9 s late | a2cda33 | 263 ms | 14.4 s | 80 s | 5.0 s |
| Callers at a higher priority, as in all later runs | 3044591 | 237 ms | 847 ms | 101 s | 3.5 s |
| Three servers in place of 20, a machine each | 100f686 | 151 ms | 271 ms | 82 s | 3.0 s |

In the last, the servers' machines were 25 to 50% idle while the tractors' were 7 to 25% idle, and their generator ran 2.5 s late. So these runs
mostly time 400 tractors on four cores. A tractor peaked at 38 MiB, and a server at 449 MiB.

### The whole fleet at a tenth of its load

`light-drain.yaml`, a tenth of the load, was tried once on all fifteen machines (cbcb860), and **is no result**. The 120 servers started, and created 200,000 subjects in 12 s. But the
3,000 tractors were given 30 s to start on 18 cores, and most needed 60 to 90 s. So 375 of them took part, and the drain was never asked for.
The callers' 2,000 steps a second were all saved, through a power loss of three servers and a partition of 16, with a p99 of 790 ms.

The verdict was `BROKEN`, for `at-most-once`: a read that began 103 ms after an action did not show its release. The run had declared that clocks differ by at most 100 ms, which was
a guess. Measured two minutes later, the reader's machine was 137 ms ahead of the outside system's, so the read had begun about 34 ms before the action. With a skew of 140 ms
the same record breaks no promise, and is `INCOMPLETE` for the missing tractors. The runs of one site had declared the same 100 ms; too small a skew can add a breach, but cannot hide one.

A second reading confirmed this from the record alone, since the 137 ms had not been saved with it. The action is stamped 61 ms before the request that asked for it was sent,
which only clocks can explain. Other such pairs within 5 s put that machine at least 130 ms ahead, while no caller on the outside system's own machine has one. So the read
ended at least 20 ms before the action. The verdict changes at a skew of 104 ms.

On eleven busy cores of one machine, 120 servers with 300 tractors and 2,000 steps a second were overloaded (930cd61, p99 7.5 s). They kept every promise
through drains, kills and a cut.

### The fleet on 27 machines

120 servers in six sites, 3,000 tractors as processes and 200,000 subjects ran at da4d3b4, on 27 machines of 8 cores, of 34 that were asked for. A site's 20 servers shared three machines, with four threads each.
Its tractors and callers had one or two more, except in site 5, where they shared the servers'. A round trip took 40 ms between sites, and 1 to 2 ms within one. There was no TLS, and the tractors' spools were in memory.
The clocks were measured before and after. They drifted apart by 2 to 3 ms a minute, and stayed within the declared skew: 60 ms for the storm, and 100 ms for the drains.

In the drains, five servers each had a machine of 2 cores, with no delay to any site. Three of those lost their power and their unflushed writes within 2 s of the drain's start, for 10 s.
The other two were partitioned for 10 s at 61 s. Each file was run once. The third run is `drain-triple.yaml`.

**`tessel-sim check` found every promise kept in each run. Each missed both limits on p99.**

| | limit | storm, 50,000/s | drain, 50,000/s | drain, 150,000/s |
| --- | --- | --- | --- | --- |
| steps saved | | 14,503,756 of 14,505,099 | all 4,993,665 | all 14,980,786 |
| calm p99 | 10 ms | **45 ms** | **43 ms** | **206 ms** |
| bystanders' p99 | 20 ms | **46 ms** | **56 ms** | **218 ms** |
| sync of 800 tractors | 60 s | 27 s, none of 4.8 million rejected | | |
| `answer` for the offline tractors | 1 s | **2.2 s** | | |
| drain of 12 servers | 60 s | | 2.9 s | 6.5 s |
| longest wait of a subject on a server | 2 s | | 0.58 s | 0.89 s |
| commitments in doubt | 0.5% | | none | none |
| away: power, partition | | | 0.6 s, 0.8 s | 0.7 s, 0.9 s |
| largest server, largest tractor | | 431, 41 MiB | 333, 40 MiB | 407, 40 MiB |

At 50,000/s the median wait was 13 ms, and by their own count the machines were 26 to 77% busy before any fault. The p99 was already over both limits then, and the faults added little.
At 150,000/s the bystanders' p99 was 45 to 62 ms in four sites, and over 300 ms in sites 5 and 6,
where the tractors' machines were full and the generator ran up to 1.7 s late.

The storm's 1,343 unsaved steps were all for the offline tractors, and were sent between 21 and 92 s, during the cut. That fits the 20 a second that callers send them.
They were first put down to expiry, but callers let only one in ten be queued. On a small copy of the scenario, 49 of 487 had expired, each by its own entry, and 438 were refused as `offline` until their callers gave up. Reports now say so.

The generator on those tractors' machines ran up to 1.4 s late, and `answer` includes that. The miss was then reproduced on one machine, with each wait split at the moment of sending:

| Longest first answer during the cut | 41 tractors on 14 shared cores | 161 tractors, the servers and the callers on one shared core |
| --- | --- | --- |
| On board | 100 ms | 1.8 s, of which 1.0 s passed before it was sent |
| Through a server | 32 ms | 0.36 s |

So it is the on-board requests that wait, and for a processor. Offline, one meets no timer and no network: the host decides it, and it is answered when the spool is flushed.
The scenario makes ten minutes' steps in 100 s, on cores that hundreds of tractors share. Nothing was changed. The split was not made for the run on separate machines.

### Throughput on four machines

`tessel bench --concurrency 8192 --duration 20s` from a machine of its own, twice on the same site, at eabee7f. Each server was pinned to one core of four machines.

| servers | on a machine | steps a second |
| --- | --- | --- |
| 3 | 1 | 72,000, 65,000 |
| 6 | 1 or 2 | 136,000, 136,000 |
| 12 | 3 | 161,000, 150,000 |
| 20 | 5, on four cores | 108,000, 86,000 |

Only the first two rows show scaling. From 12 on, the servers and the tunnels want more cores than there are. Three servers with a whole machine each
saved 166,000 a second (100f686, one run).

### Ten times the subjects

Three servers of 4 cores at 50,000/s for 20 s, after creating the subjects. One run at 3044591, and one at 100f686.

| subjects | whole run | steps in all | servers' CPU a step | largest server | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 28, 29 s | 1.45 million | 93, 91 µs | 588, 572 MiB | 6.4, 5.6 ms | 24, 23 ms |
| 2,000,000 | 60, 63 s | 3.25 million | 145, 145 µs | 886, 888 MiB | 13, 11 ms | 315 ms, 1.5 s |

Time and memory grow less than the subjects do, since a server then kept at most 250,000 awake. But a step cost more, and the p99 was far worse. [That was traced and mended later](many-subjects.md).
On one busy machine at 20,000/s (7f1632b) it was 132 against 246 µs, 602 against 1,026 MiB, and a p99 of 54 against 51 ms.

### What was found

**The loss of one rack in three stopped shards until it came back.** A group waits when a replica and both witnesses are away. The choice of witnesses asked only
whether a rack was already used, which with three racks is always so, and it preferred a serving witness to a better rack. Now it counts the group's
servers on each rack, and that comes first. `TestASiteOnThreeRacksSavesWithoutAnyOne` fails with the old choice. The first drain, on four racks, had not shown it.

Not changed:

- An idle server in a site of 20 uses 6 to 10% of a core, and the tunnels as much again. It exchanges heartbeats with each of the others.
- When cores run out, working links are replaced, as any is that has been unheard for 100 ms. With no fault, the 12 servers above logged a silent peer 34 times
  under load, and the 20 over 130 times. The sites of 3 and 6 never did.
