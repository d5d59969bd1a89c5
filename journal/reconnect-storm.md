# Credit in a reconnect storm

## Problem

800 tractors return at once with 6,000 steps each. Sent freely, that is 1.6 GiB ahead of every other subject's steps. The rate that a site
can take beside its live load depends on its disks and cores, so no fixed rate suits all.

## The scheme

Each server has a budget of uploads under way, and gives four at a time to the tractors at the front of its line. It sees how long the
shards take over its tractors' commands, which wait in the same queues as everyone's, and sets the budget by that.

An upload is one command with about a hundred entries, so that routing, the mesh and Raft handle it once. Steps go without their hashes,
which the shard works out anyway.

Every server tells every other about its links twice a second. Telling only each shard's leader would send less, but a new leader would
begin by taking its tractors for silent, and no server would see enough of the fleet to recognise an outage.

## Runs

Four servers with `GOMAXPROCS=4`, 800 tractors in one process with spools in memory, 8,000 live steps and 3,300 bystander steps a second,
and an id chosen by the caller on every tractor step. All shared one machine of 32 cores with other work, so the waits say little.

| What counts as slow | Load average | Backlog | Result |
| --- | --- | --- | --- |
| 8 ms over the fastest recent command; at least 2 credits | 47 to 67 | 5.2 million | 0.5 million left after 90 s |
| 8 ms over the calm latency; at least 4 credits | 51 to 168 | 5.3 million | 1.9 million left after 86 s |
| The same | 30 to 58 | 5.1 million | Synced in 32.4 s, for 172 s of server CPU |

The first run kept its servers' data on disk, and the others in memory. In the third, the bystanders' p99 was 12 and 34 ms in two calm
windows of 4 s, and 52 to 690 ms in the storm. So these runs do not show the bystanders' target met.

## The wrong guess

The first rule took the fastest command for what the site can do. In the first run, live steps' p99 was 37 to 52 ms before the storm began,
far over that mark. The servers then used under 5 of their 16 cores while the storm crawled. Backing off cannot remove latency that the
storm does not cause. So the mark is now the latency seen with the least credit out, and it follows a site that slows down for other reasons.
`TestLatencyThatIsNotTheStormsDoesNotStarveIt` holds that.

The price is that on a site which is slow anyway, the storm adds to the waits. The mark was [later narrowed](fleet-cost.md#the-storm-and-the-drain) to 4 ms, with at least 2 credits.

## A tolerance for jitter

The mark allows 4 ms over the calm latency. Where that latency itself varies by more, as on a virtual machine whose host withholds its cores, credit is cut as often as it is raised.
On [separate machines](separate-machines.md#the-triple-storms-slow-end) a few tractors took 94 s to sync, when most had in 30.

5f427f8 allowed three times the calm latency's mean deviation instead, where that is more. Both rules ran once on 20 servers of 4 cores, at 95745b2 with 24,000 live and 10,000 bystander steps a second, and a backlog of 6.5 million.

| Tolerance | A server's mean credits | Sync | Bystanders' p50, p99 |
| --- | --- | --- | --- |
| 4 ms | 4 to 15 | 20.9 s | 17 ms, 39 ms |
| By the jitter, which gave 10 to 20 ms | 10 to 24 | 9.4 s | 20 ms, 72 ms |

It was reverted in 2d3f56f. At the required load the sync is well within its limit and the bystanders' p99 is not, so this trades the wrong way.

## Memory

Each further tractor in a process took 0.17 MiB and 21 goroutines when idle, and 1.7 MiB beside its spool with 6,400 request ids remembered.
`tessel edge` alone peaked at 47 MiB with Go's defaults on 32 cores. With `GOGC=50` on two, which it now sets, it peaked at 42 to 44 MiB.
Writing the request ids to a checkpoint without decoding them took that to 40 to 42 MiB, of which 30 MiB are the executable's pages.
[Later work](tractor-memory.md) cut those.
