# Urgent copies

A site that loses all its disks should serve again within a minute. On three machines of four cores it took 25 s with 0.8 GB of live state, 89 s with 2.5 GB, and 147 s with 1.6 GB while callers' backlog pressed.
`restore` itself took only 7, 33 and 17 s of those. The founder then sent every shard to both other servers, at 64 MiB/s in all. That rate is there to spare callers' steps, but a shard with one copy has none to spare.
And third copies shared it, while other shards still had no second.

## Options

Only the last was built and timed.

| Option | Why not |
| --- | --- |
| Raise the rate for all copies | An ordinary repair would then crowd out callers. |
| Each founder restores its own shards | It is the only one that spreads the unpacking too. But the founders must agree on one backup and one epoch floor, and the operator's steps change. |
| Offer no third copy until every shard has its second | A recovering replica that is sent nothing raises the term, which ends the shard's other copy. And one stuck receiver would hold up all the rest. |
| **Mark the copy that a shard needs to save, let it go unpaced, and have the others stand back** | Chosen. |

The leader decides when a copy starts, and says so in its offer, since the receiver has a rate and a queue of its own. Urgent copies have their own four turns there, or they would wait behind paced ones.

It counts the voters that are live and not recovering, and those that have an urgent copy already. It does not count who is caught up: a new leader knows that of nobody, so an election during an ordinary repair could have lifted the rate.

An ordinary copy waits only while urgent bytes have moved in the last 100 ms, and for 2 s a chunk at most. So a stuck urgent copy holds nobody back, and no stream is taken for idle.
Urgency does not change on the way. If the urgent copy's receiver dies, the shard's other copy finishes at the old rate.

## Figures

Three servers, the load and a folder archive shared one machine of eight cores, with caches emptied before each restore. The times are in seconds, from the start of `restore` until 300 new subjects had each saved a step.
In the first two rows both builds restored the same backup, in turn. In the last, each run filled and lost its own site.

| Live state | The load | `restore` | Serving, before | Serving, after |
| --- | --- | --- | --- | --- |
| 0.9 GB | Stopped | 4 | 24.0, 23.0, 21.3 | 6.0, 5.9, 6.9 |
| 2.5 GB | Stopped | 10 to 11 | 56.4, 62.3, 63.0 | 15.8, 18.6, 19.4 |
| 1.6 to 1.7 GB | 50,000 a second throughout | 5 to 6 | 77.5, 42.5 | 33.6, 17.9, 25.1 |

The lifted rate and the standing back were not timed apart. On fake time, six shards of 2 MiB at a rate of 1 MiB/s all save again in under 2 s, and in 24.6 s with urgency switched off.

Under load the gain is smaller and uneven. The last second copy came 8 to 19 s after the servers started, where the whole wait is 2 to 9 s with no load.
The shards that are back take their backlog on the same cores, which is the likely cause. It was not profiled.

## What is left

- The time still follows the live state, and with no load over half of it is now `restore` on one founder. Beyond about 8 GB on that machine, each founder would have to restore its own shards.
- These runs crossed no network, and read no S3 server. The runs on separate machines were not repeated.
- Under load, status was well only after 115 and 121 s, and 164 s before the change. In the run that was looked into, it waited for the site's first continuous backup, which reads the live state at 32 MiB/s. A second loss in that time would go back to the earlier site's backup.

## Missing segments

A restore from the site's own archive reads no segment, so one that was gone showed only once the site ran. `restore` now lists each shard's folder, up to 32 at once, and compares names and sizes.
It reports what is missing and still succeeds, since a refusal would keep a site down for a gap in old history. The listing grows with the history, and was not timed on a long one.
