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
