# Commitments under overload

## Problem

Offered twice their peak of commitments for 20 s, three servers of one core each came to hold over 300,000 open. A new one first settled 42 and 58 s after the callers had gone.

A server worked on 8,192 requests at once, whatever they cost. At that rate of commitments this is half a second of work, and everything with a shorter patience then adds more:
leases lapse and are confirmed one by one, a request that has waited for 700 ms is followed by itself and given up, its retry is looked up, and a caller's wait that runs out is read from the shard.
Under 4,096 answers a second, the server also took its requests for stuck, and let 8,192 more in.

## Options

Each figure is from one run on a busy machine, with 5,000 subjects and four callers. The rate is that of requests saved, over the peak just before.

| Option | Without keys | With keys |
| --- | --- | --- |
| As before | Up to 409,000 open, and 2,062 in doubt | Up to 368,000 open |
| A host refuses callers while a quick target's queue is 100 ms old: "Try refusing callers while a host lags" | 0.1, with up to 65,000 open | |
| That, and 1,024 requests at once | 0.5, and later 0.15 | 0.7, and later 0.13 |
| Both, and a refusal holds its stream back for 100 ms | 0.7 over 10 s | 0.75 over 12 s |
| Only 1,024 at once | 0.6 | 0.65, and later 0.13 |
| As many as are answered in 100 ms, while the cores are full. Kept, and built on below. | | 0.55 over 33 s, with up to 78,000 open, and none 4 s after the callers had gone |

I expected the refusals to be the cure, since they bound what is open. They made it worse: each refused request came back several times, as a retry that is looked up. A stream that is not read costs nothing.
My first sign of a target with room, few goroutines making calls, was wrong too, since under overload they all wait for leases.

A fixed 1,024 would cap a site whose disks or links are slow. So the number shrinks only while goroutines wait for cores. Requests count as stuck in proportion to it.
Settling has its own, larger window, so a small one for requests finishes what is open first. A backlog that waits for a target fills no cores, and is accepted as before.

## Callers who give up

Those callers waited for a minute. `tessel bench --patience 2s` showed that ones who give up got almost nothing: 133 keyed commitments a second in time, from a site whose peak was 22,000.
Its cores were full of work that nobody waited for any more.

- A stream's window holds 4 MiB, which was two seconds of requests, or ten of small ones. A request there can be neither dropped nor sent elsewhere.
- The client sent the oldest request that still had any time. Its wait for a settlement was then over, and each such wait ends in a read of the shard by a goroutine of its own.
- A request stopped counting once its first step was saved, with two of its three steps to go.

Three servers of one core, 20,000 subjects, 50,000 keyed commitments offered a second. Each row adds to the one above, and is one run on a busy machine. The peak was 22,000 before these runs and 15,000 after them.

| | Settled in time, a second | Late, over the run | p50, ms |
| --- | --- | --- | --- |
| Before | 133 | 208,000 in 15 s | 2,030 |
| A stream that is held back gets a `send_limit`, and its client turns to the newest once the oldest has spent half its time | 3,950 | 105,000 in 15 s | 860 |
| Open commitments count in the crowd: those opened less those settled, capped by a second's openings | 11,100 and 13,800 | 56,000 in 15 s, 25,000 in 10 s | 860 |
| Only the young ones count, as told by the numbers in their ids. Chosen. | 21,800 | 5 in 10 s | 305 |

The capped difference was a wrong guess. It forgot the backlog of the first second, and each of those that settled then made room for a new one. So the backlog stayed for good, unseen.

Commitments count whether or not this server's cores are full, since a key's shard or a follower may be the one that is short. They count for a second, or ten while its cores are full, so a backlog that waits for a target is still accepted.
It arrives more slowly once a server has opened a crowd of them in that time: a stream then has about 256 requests in flight.

Not built:
- Counting only the commitments whose callers wait. The gateway knows those, but callers who do not wait would go unchecked, and long actions would count for a minute.
- Refusing old requests at the server. That is the second row of the first table.
- A smaller window for all streams. HTTP/2 counts bytes, and large requests on long links need them.

On four cores each, a site under overload ran beside one at its peak, for 30 s. One pair for each row. In the last two the machine's host withheld over a third of the CPU.

| | Peak | Offered | Settled in time | Late, in all | New ones afterwards, ms |
| --- | --- | --- | --- | --- | --- |
| Without keys | 102,400 | 250,000 | 95,700 | 39,961 | 393 |
| With keys | 58,600 | 140,000 | 58,600 | 225 | 27 |
| Without keys, starved | 51,400 | 260,000 | 54,600 | 3,753 | 27 |
| With keys, starved | 29,800 | 160,000 | 31,900 | 2,057 | 41 |

A freeze at 30,000 keyed commitments a second cost 178 and 187 ms. Beside those, with neither the count nor the limit, it cost 174 and 244.

## The first crowd

With those changes, a site of one-core servers that shared its cores with another still came to hold 71,000 open, and needed 12 s. Each server first took 8,192 requests, which was seconds of work.
In like runs they then lost their leaders. A second later they had forgotten those commitments, and took more.

So the first crowd is 2,048 for each core, and commitments are forgotten ten times more slowly while the cores are full. The two were not tried apart.
Two such sites on four cores then held under 7,000 open each, and settled a new one within a second.

## An outage is no overload

One client owed 20,000 commitments a second to a target that was down. Another had 250 requests waiting for one slow subject, and its requests to other subjects then took 1.6 s at the median, with 33 of 799 unanswered.
The backlog counted as a crowd, which cut each stream's share to 128, and the slow subject filled that. With both of these changes all were saved, in 10 ms, and in 59 ms with the final rule below on a machine that also ran tests:

- A commitment does not count if it joins the queue of a destination whose breaker is open, that asked for a wait, or whose calls take 100 ms. Its subject remembers that, so that its settlement makes no room.
- A request takes none of the small share once it is overtaken: it has outlasted a span of at least 50 ms in which the rest of the crowd was answered twice over. Age alone would let more in just when the server is slow for all.
  My first version looked only within one wait of the stream. That misses 127 stuck requests, which leave room for one at a time and so make every wait short.

I first left the backlog out whatever the cores did ("Count no commitment that waits for its target as overload"). But opening commitments can fill them by itself.
Three servers with one thread each were offered 300,000 a second for the dead target, ten to a request, beside the slow subject. Three runs each, on a quiet machine:

| | Requests accepted, thousands | Other subjects' p90, s | Of 799, unanswered |
| --- | --- | --- | --- |
| Before | 67, 69, 90 | 3.0, 3.0, 3.0 | 117, 130, 162 |
| A backlog never counts | 84, 102, 106 | 1.5, 1.4, 0.9 | 11, 0, 0 |
| It counts while the cores are full. Chosen. | 77, 82, 84 | 0.49, 0.45, 0.46 | 0, 0, 0 |

On a starved machine, the second row's build once did far worse than the first's, with 566 unanswered against 245.

Offered twice their peak for a quick target, one-core servers of the second row's build settled 0.86, 1.03 and 1.10 of it, where they had 0.99, 1.04 and 1.03.
With keys it was 0.73, 0.89 and 0.93, where they had 0.85, 0.90 and 0.85. Both low figures are from one run, which took 12 s longer than the others for no known reason.
The chosen build, with keys and on a busy machine, settled 0.87, 0.80 and 0.90, in turn with 0.79, 0.89 and 0.85 before.

## Still wrong

- A backlog counts if its target answers within 100 ms but takes few calls at once, or if it waits for earlier commitments or a long action's report. It is accepted with about 256 requests in flight.
- Three such sites on four cores, on a machine with five runnable threads for each core, still stalled, with up to 26,000 open where they had 49,000. Those runs were cut off after 100 s.
- A client that ignores `send_limit` still fills its window, though what is open stays bounded.
- Only streams are held back, and only by the cores and the host of the server that reads them. Overload of a worker, or by messages and timers, was not tried.
