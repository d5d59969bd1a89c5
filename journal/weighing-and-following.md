# Weighing and following cheaply, and by kind

## The problem

Profiles of version 4 put 11 µs of a commitment's 94 in standbys and weighing. Each state weighed cost a goroutine and a ticker, and each standby two writes of the follower's mark.
With 1,200 states of 1 MiB, encoding took 29% of the CPU after a failover: a young host encoded each changed standby that it took up, and a cold load encoded to learn the size.
That kind also paused following for all kinds, and its standbys pushed out small ones at random.

## What changed

| Part | Now | Not taken |
| --- | --- | --- |
| Weighing | One errand encodes states for 500 µs. Its watcher asks which state it is at, so a hang is blamed on that subject alone, and a new errand goes on with the next. | Sizing a state by reflection runs no encoder. But a type that encodes itself may point at memory that others change. |
| A state's first size | Its kind's recent one. One state in 16 is measured after its step, and the rest by the weigher. | A guess from the time that its events took: a stall would count as megabytes. |
| A deadly encoder | Where a load used to encode, the next encoding runs under a local trial. Once such a mark blames the subject, and on a worker, the load encodes as before. | A mark for every encoding costs two system calls each. A mapped file would be free, but a fault on a stalled disk stops the process. |
| Time to follow | The kind that took most pauses, for 2 s at first. | A fixed part for each kind wastes the parts of idle kinds. |
| Memory | The kind with the largest standbys gives way, since every load costs a read however small its state. | Equal bytes for each kind would drop thousands of small standbys for one large. |
| Large states | They sit out a round for each 16 KiB, where it was each MiB. One that grows many times over in less time than its encoding takes is counted that much later. | |

## What failed

With the pause by kind, the cheap kind in the test still lagged by 53 of 500 steps. After its pause the costly kind replayed all that it had missed in one load, on the same goroutine. Such a replay now stops after 20 ms.

## What it gained

Shares of the servers' CPU at the peak of commitments, on three servers of one core with 100,000 subjects, in turn. The later build also [wrote standbys down](standbys-on-disk.md), which is counted there.

| | Before | After |
| --- | --- | --- |
| Weighing | 5.8, 5.0, 5.1% | 1.5, 1.9, 1.9% |
| Following, which now fetches 32 standbys at a time | 9.3, 7.9, 9.3% | 5.2, 5.4, 5.5% |

The totals were too noisy to show that: 114, 83 and 79 µs before, and 75, 82 and 81 after. The follower still hashes each entry itself.

`bench/failover --server-cores 2 --http-rate 0 --rate 10000 --subjects 40000 --bays 1200 --every 6s`, four or five freezes a run. Each cell is a run's median and worst, in ms.
The later builds also have local trials and the other work on takeovers, so the first two rows do not show this change alone.

| | Large subjects | Small subjects |
| --- | --- | --- |
| Before | 1,882, 2,717 | 1,910, 2,653 |
| After | 118, 1,448 | 119, 2,072 |
| And costly rebuilds on half of the cores | 262, 266; 447, 669 | 255, 275; 205, 205 |

The bound on rebuilds is a trade. Large subjects wait longer at the median, and no small one waited for seconds. That long wait came at a freeze of a server that led no shard, and was not traced.
The bound was kept for the worst case, on this thin evidence.

Two runs on a machine with six times more work than cores were far worse: large subjects waited up to 29 s without the bound, and timed out after 60 s with it. Those builds also had a busy loop in trials, since mended.
