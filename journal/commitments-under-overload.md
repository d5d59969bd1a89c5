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
| As many as are answered in 100 ms, while the cores are full. Chosen. | | 0.55 over 33 s, with up to 78,000 open, and none 4 s after the callers had gone |

I expected the refusals to be the cure, since they bound what is open. They made it worse: each refused request came back several times, as a retry that is looked up. A stream that is not read costs nothing.
My first sign of a target with room, few goroutines making calls, was wrong too, since under overload they all wait for leases.

A fixed 1,024 would cap a site whose disks or links are slow. So the number shrinks only while goroutines wait for cores. Requests count as stuck in proportion to it.
Settling has its own, larger window, so a small one for requests finishes what is open first. A backlog that waits for a target fills no cores, and is accepted as before.

## Still wrong

- The rate is well under the peak. After about 10 s, requests have grown too old in their streams' buffers, and are refused and sent again.
- Only streams are held back, and only by the cores of the server that reads them. Overload of a worker, or by messages and timers, was not tried.
