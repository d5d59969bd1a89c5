# On separate machines

## Problem

Every earlier figure came from one machine, where servers share a disk and packets cost little. The aim was an hour at the peak, and then 120 servers and
3,000 tractors at 50,000 events/s and at three times that. The hour and one site were run first, when only 48 cores could be had. [The whole fleet at its full load](#the-whole-fleet-at-its-full-load) followed on other machines.

## Machines

Fifteen virtual machines with AMD EPYC cores and 4 GiB a core: nine of 4 cores, and six of 2. Ten ran the hour while the other five ran the rest.

Their packets go through tunnels that use the machines' own cores, about one of the four under load, and a round trip takes about 2 ms. Their speed
differs, by up to a factor of two, and their host withheld up to 10% of it. So all is slower than on real machines, and only large effects show.

No delay was put between sites, because one site's servers had to share machines with another's. In these scenarios only calls to `outside` would cross it.
Servers on one machine had the same rack. Every tractor was a process. There was no TLS. Every run is from after the witnesses' second round came in.

## An hour at 50,000 events/s

Nine servers of `tessel serve`, one to a machine (three of 4 cores, six of 2), and `tessel bench --rate 50000 --duration 1h` on a tenth, at e913265. One line was added
to the bench, to print each 5 s window. Memory was read every 20 s. The machines of 2 cores were nearly full throughout.

All 180 million events were saved, and the bench's check found no error or wrong answer. p50 was 10.2 ms, p99 32 ms, p99.9 48 ms and the longest wait 486 ms.
**There was no failover:** no peer fell silent and no write was fenced.

| minutes | median window's p50, ms | its p99 | worst window's p99 | a server's mean memory, MiB | its most |
| --- | --- | --- | --- | --- | --- |
| 0 to 5 | 10.5 | 35 | 57 | 499 | 523 |
| 5 to 10 | 9.2 | 27 | 39 | 514 | 538 |
| 10 to 15 | 10.0 | 27 | 91 | 519 | 534 |
| 15 to 20 | 10.0 | 29 | 36 | 520 | 532 |
| 20 to 25 | 9.6 | 29 | 54 | 520 | 532 |
| 25 to 30 | 10.9 | 30 | 36 | 520 | 532 |
| 30 to 35 | 11.5 | 31 | 38 | 520 | 530 |
| 35 to 40 | 10.9 | 33 | 46 | 519 | 532 |
| 40 to 45 | 10.7 | 32 | 37 | 518 | 532 |
| 45 to 50 | 10.5 | 32 | 41 | 519 | 532 |
| 50 to 55 | 9.7 | 33 | 42 | 519 | 532 |
| 55 to 60 | 9.4 | 35 | 39 | 519 | 532 |

Memory is flat, and no server ever held over 545 MiB. The p99 is not quite flat: after the first five minutes it crept from 27 to 35 ms, while the p50 did not. One run cannot say whether the
growing store or the machines did that.

The data folders ended at 192 GB, which is **354 bytes for each event on each replica**, or 1,063 in all. The disks were written 3.7 times that much. The servers took 148 µs of CPU an event.

## One site of the fleet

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

## The whole fleet at a tenth of its load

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

## The whole fleet at its full load

120 servers in six sites, 3,000 tractors as processes and 200,000 subjects ran at da4d3b4, on 27 machines of 8 cores, of 34 that were asked for. A site's 20 servers shared three machines, with four threads each.
Its tractors and callers had one or two more, except in site 5, where they shared the servers'. A round trip took 40 ms between sites, and 1 to 2 ms within one. There was no TLS, and the tractors' spools were in memory.
The clocks were measured before and after. They drifted apart by 2 to 3 ms a minute, and stayed within the declared skew: 60 ms for the storm, and 100 ms for the drains.

In the drains, five servers each had a machine of 2 cores, with no delay to any site. Three of those lost their power and their unflushed writes within 2 s of the drain's start, for 10 s.
The other two were partitioned for 10 s at 61 s. Each file was run once. The third run is `drain.yaml` with both rates tripled.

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
How much of it is the tunnels, the shared machines or the servers was not traced. At 150,000/s the bystanders' p99 was 45 to 62 ms in four sites, and over 300 ms in sites 5 and 6,
where the tractors' machines were full and the generator ran up to 1.7 s late.

The storm's 1,343 unsaved steps were all for the offline tractors, and were sent between 21 and 92 s, during the cut. That fits the 20 a second that callers send them.
They were first put down to expiry, but callers let only one in ten be queued. On a small copy of the scenario, 49 of 487 had expired, each by its own entry, and 438 were refused as `offline` until their callers gave up. Reports now say so. The storm was not run at three times its load.

The generator on those tractors' machines ran up to 1.4 s late, and `answer` includes that. The miss was then reproduced on one machine, with each wait split at the moment of sending:

| Longest first answer during the cut | 41 tractors on 14 shared cores | 161 tractors, the servers and the callers on one shared core |
| --- | --- | --- |
| On board | 100 ms | 1.8 s, of which 1.0 s passed before it was sent |
| Through a server | 32 ms | 0.36 s |

So it is the on-board requests that wait, and for a processor. Offline, one meets no timer and no network: the host decides it, and it is answered when the spool is flushed.
The scenario makes ten minutes' steps in 100 s, on cores that hundreds of tractors share. Nothing was changed. The split was not made for the run on separate machines.

## Throughput of one site

`tessel bench --concurrency 8192 --duration 20s` from a machine of its own, twice on the same site, at eabee7f. Each server was pinned to one core of four machines.

| servers | on a machine | steps a second |
| --- | --- | --- |
| 3 | 1 | 72,000, 65,000 |
| 6 | 1 or 2 | 136,000, 136,000 |
| 12 | 3 | 161,000, 150,000 |
| 20 | 5, on four cores | 108,000, 86,000 |

Only the first two rows show scaling. From 12 on, the servers and the tunnels want more cores than there are. Three servers with a whole machine each
saved 166,000 a second (100f686, one run).

## Ten times the subjects

Three servers of 4 cores at 50,000/s for 20 s, after creating the subjects. One run at 3044591, and one at 100f686.

| subjects | whole run | steps in all | servers' CPU a step | largest server | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 28, 29 s | 1.45 million | 93, 91 µs | 588, 572 MiB | 6.4, 5.6 ms | 24, 23 ms |
| 2,000,000 | 60, 63 s | 3.25 million | 145, 145 µs | 886, 888 MiB | 13, 11 ms | 315 ms, 1.5 s |

Time and memory grow less than the subjects do, since a server keeps at most 250,000 awake. But a step costs more, and the p99 is far worse. That was not traced.
On one busy machine at 20,000/s (7f1632b) it was 132 against 246 µs, 602 against 1,026 MiB, and a p99 of 54 against 51 ms.

## What was found

**The loss of one rack in three stopped shards until it came back.** A group waits when a replica and both witnesses are away. The choice of witnesses asked only
whether a rack was already used, which with three racks is always so, and it preferred a serving witness to a better rack. Now it counts the group's
servers on each rack, and that comes first. `TestASiteOnThreeRacksSavesWithoutAnyOne` fails with the old choice. The first drain, on four racks, had not shown it.

Not changed:

- An idle server in a site of 20 uses 6 to 10% of a core, and the tunnels as much again. It exchanges heartbeats with each of the others.
- When cores run out, working links are replaced, as any is that has been unheard for 100 ms. With no fault, the 12 servers above logged a silent peer 34 times
  under load, and the 20 over 130 times. The sites of 3 and 6 never did.
