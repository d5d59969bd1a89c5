# Handing a whole shard over

## The problem

A slow server was found in about 1.2 s, but the site's p99 took 5 to 10 s more to recover. Its subjects left one by one, and each cost two entries and
several of that server's long round trips. Subjects followed a leader that had returned in the same way, at 2,000 a second, so for half a minute
a third of all requests made two more hops. And a stop, which did use one fence for each shard, started no action until the last under way had ended.

## Options

| Option | Verdict |
| --- | --- |
| Move subjects faster | Not built. 70,000 subjects in half a second is more entries than the site's callers make. |
| Use the stop's fence | Not built. It must wait for the slowest action, so with calls of 5 s a slow server would keep its subjects for 5 s. |
| Fence at once, and let late reports undo the doubts | Not built. A planned move would show commitments in doubt, and hold actions back for a lease. |
| A run that holds no subject, but keeps its releases | Chosen. |

[An earlier entry](stopping.md) turned the last one down, since it seemed to add a state to every rule about runs. It needs none if the run is stored
as ended. Every rule about who may write then holds as it is. The only difference is that its releases are not orphaned yet, and that it stays in
the list of runs, so the leader's ordinary fence still ends it if its host dies. For commitments that is the state after any planned move.

The stop now yields too. That removed its wind-down, its list of deferred subjects, and the moves of busy subjects after 50 ms.

The host fences the run when the shard has a report on each release. A release can come from a late copy of a rejected step, of which the host knows nothing.
So it also fences 5 s after its last action in that shard.

## Pins

A yield keeps pins, or a subject that is pinned to a server would leave it with the rest. A fence on mere suspicion now keeps them too. The leader already
ended the pin of a vacant subject whose host is gone, so nothing new ends them.

The price is that a pinned subject waits for silence, 350 ms, where others wait for suspicion. The alternative was to fail it over at once, and have the host
ask for it back. That was not built: an operator who unpins it in between sees no pin to end, and would then be overruled.

## Returning

All figures are from five sites side by side, of three servers apart at 50,000 events a second, one run each. They are p99s of single seconds, in ms. Calm was 20 to 50.
The builds also differ by other work on the data path, so the rows do not isolate each change.

| Build | The first seconds after the start | While it gets its shards back |
| --- | --- | --- |
| A yield when the leader moves | Up to 100 to 250 | Hidden: four of five were taken for slow as they caught up, and waited out a probation |
| No verdict while it warms up, and a steady rate of catching up | 35 to 95, and once 170 | 110 to 280 for 3 s; two were shed as slow |
| Busy shards return in turn, and the successor keeps subjects warm | 25 to 60 | Mostly 20 to 60; single seconds of 90 to 180 in two sites |

The second row was a surprise. Moving by yield made a return worse, because a server with nothing in memory got a third of the site in one second.
Moving one by one had spread those loads out. Now a shard waits a millisecond for each command a second in the shards before it.

Raft sent a returning follower 2 MiB for each shard at once, read from the disk on the leader's loop. It now gets what is being saved, and 16 MiB a second more.
The limit is in the storage's `Entries`, which may return nothing, so Raft needed no change. It lifts when the group has saved nothing for 50 ms, which covers
both an idle shard and one that needs this follower.
