# The fleet's tail

## Problem

On version 4 all four of the fleet's scenarios missed their limits on p99. The worst was `long-journal`, where bystanders waited 847 ms against 20, and nobody had traced that.
Version 5 had only been run a site at a time. **The limits are still missed.** This has one cause that was mended, and what was ruled out.

## The whole fleet

`peak`, cut to 20 s, in turn on a machine of 32 cores that ran nothing else. Every promise held.

| | Version 4 | Version 5 | Version 5, disks in memory |
| --- | --- | --- | --- |
| The servers' CPU an event, µs | 306, 323, 327 | 269, 273, 270 | 348 |
| p50, ms | 8.5, 7.1, 6.6 | 6.5, 5.9, 6.1 | 4.4 |
| p99 of the worst 5 s, ms | 37, 17, 16 | 17, 16, 16 | 24 |
| The machine's busy cores, % | 66 to 81 | 66 to 78 | 78 to 85 |
| Withheld by its host, % | 1 to 14 | 0 to 4 | 1 to 8 |
| An idle server in a site of 20, % of a core; one run | 11.4 | 6.2 | |

I expected the disk to decide the tail, [as it once did](fleet-cost.md#the-machine-decides-the-tail). The fleet writes 160 MB a second, and zeros for the log's new segments are about 40% of what a young server writes.
But with no disk at all, no second had a p99 under 10 ms. Quick flushes shorten the gap between rounds, and the rounds take the cores. So I left the zeros alone.

One site alone had gained a third from [quiet threads](the-quiet-server.md), and the fleet gains a sixth. A profile of a site of five is flat: Raft's loop 20%, applying and answering 18%, Go's scheduler 15%,
reading links 8%, tractors' frames 6%, the log 6% and the host 4%. Half of all socket reads find nothing, and the clock makes 7,000 system calls a second, but each is worth only 1 to 2%.
Half of version 4's cost would need fewer entries and messages for each event. A gap that follows how busy the cores are, and not only the flushes, was not tried.

Idle, sending heartbeats takes 18%, reading them 12%, the scheduler 26%, the lookout with Go's monitor 13%, and the two ticks 14%. To reach 4% would take nearly all the heartbeats, on which a quick failover rests. I kept them.

## The files as written

These ran on another such machine, whose host withheld about 35% of the cores during `peak`, and 24% for the first 50 s of `drain`. Their p99s were 801 and 449 ms, and every promise held.
Once the cores came back, each second of `drain` had a p99 of 23 to 65 ms, and a p50 of about 10. Its 30 servers took 298 µs an event. The starved `peak` took 200, since its rounds were larger, so that figure shows no gain.

I allowed `long-journal` 330 s, and it was still reading its journals back. One reader gets about 150,000 entries a second from one subject. `reconnect-storm` was cut off too. Neither has a result.

## A server that returns

I suspected the long journals: their load on a new host, or their readers. One site of four on four cores, at 2,300 events a second, with a subject of 5 million entries, showed neither.
Its p99 was 10 to 22 ms in every second after the first, also at the takeover, the kill and the dock. But it was 89 ms in the second in which the killed server started again.

A long history fills the log, and a start read 449 MB of it in a quarter of a second. With the disks in memory that second had 18 ms, against 122. On the disk, a flush by an unrelated process took 117 ms at that moment.
Four segments are read at once, and the kernel reads 8 MB ahead in each, so a flush waits behind tens of megabytes. In the fleet, every site shares that disk.

Opening a cold log of 450 MB beside a process that flushes, five times each in turn:

| Reads | The opening: median and worst, ms | The longest flush: median and worst, ms |
| --- | --- | --- |
| Whole segments, as before | 316, 354 | 59, 69 |
| 256 KiB, nothing ahead | 517, 559 | 8, 12 |
| 64 KiB, and one piece ahead | 580, 612 | 8, 11 |
| 128 KiB, and one ahead | 526, 592 | 11, 15 |
| 256 KiB, and one ahead (kept) | 387, 475 | 9, 17 |

**The price is 70 ms on a start with a full log,** and a server with a disk to itself gains nothing. A lone server's subjects have moved by then, so only a start of the whole site waits for it.

That site with 1.8 million entries, three runs each in turn, on a busy machine. The later build also replays its log off Raft's loop; with only that, one run had 122 ms.

| p99, ms | Before | After |
| --- | --- | --- |
| The worst second of the return | 300, 112, 43 | 97, 48, 40 |
| The median second | 31, 22, 22 | 32, 21, 22 |

A return still shows. The starting server shares those four cores, and I did not trace the rest. Nor is it shown that this was all of the 847 ms: there the load fell behind too, which it never did here.
