# What overload showed

## A step saved twice, which the simulator had sent twice

A ten-minute run at 50,000 steps/s on three servers was starved of CPU from its seventh minute, by other work on the machine. Over a
million requests piled up, and the checker found 3,014 steps twice in their journals. No shorter or lighter run had shown anything.

The first suspects were two recent savings in the runtime: the host's index of requests, and the shard's cache of lanes. The record
cleared both. A scan of the journals found 2,852 repeated steps, every one under two different request ids, and none under the same id.

The simulator's caller made them. When a request goes unanswered, it sends a copy that keeps listening. It took a request that the
client had turned away as "too many in flight" for an unanswered one. Such a request has no id yet, so the copy and the retry each got
one. Now only a request with an id is copied. Three servers and the callers on four cores, offered 150,000 steps/s for 12 s, had
121 such steps before the change and none after.

## Requests that seemed never to be answered

The same 12 s of overload then broke `answered`, for 216 requests in one run and 185 in the next. A server might have dropped them, the
client might never have sent them, or the record might have missed their answers.

A temporary trace followed every request that ended with no answer in the record: 113,916 in three runs. Each had been sent, and a server had
answered each, after the deadline of its try. The client dropped such an answer without showing its observer. The copy that keeps listening
did not help. The starved client ran callbacks over 10 s late, and in the one run that was counted, four requests in five had a copy that never left it.

The traced runs all passed, so they did not settle the matter. Now the observer is shown a retryable refusal that comes after its request
has ended, and the simulator records it. Four runs passed. Two of their records were judged again without those refusals: one broke `answered`
393 times, and the other still passed. The checker is unchanged, and a late result still counts as no acknowledgement.

## A site that saved nothing

In the long run the servers saved 20,000 to 50,000 steps/s while retries used the rest of their time, and a server's memory reached 1.8 GiB.
It was worse than a slow drain. At e93689d, `tessel bench --local --server-cores 4 --rate 700000`, three times the capacity of that hour, saved 544 steps/s
and took six minutes to end an 8 s run. All figures here are from a busy machine.

There were three causes, and each hid the next.

| Cause | Cure |
| --- | --- |
| A server read every stream as fast as it could, up to 262,144 requests, and the client sent again whatever had waited for 3 s. | With 16,384 in flight a server reads busy streams only as it answers. The client does not count the time in which earlier requests are answered, and takes a lane only when it sends. |
| The client walked every waiting request each 50 ms, under its lock. Once a walk took that long, one batch of answers got in between two walks, so the backlog grew and the walks with it. | Walks of a link are 50 ms further apart for each 8,192 requests that it holds. A deadline that may pass before the next walk gets a place in the queue of retries; without that, `SendAsync` answered late by the same time. |
| Callers with a deadline of 1 s were served oldest first, so all that was sent had expired or was about to. | If the oldest cannot be answered in time, the newest goes first. |

| Load | Result |
| --- | --- |
| `tessel bench`, 600,000/s offered for 4 s, at 3044591 | 250,000 and 285,000/s saved, where a closed loop saved 264,000 to 272,000. A server peaked at 960 and 891 MiB. The client refused the rest at once. |
| The same, before the collector stopped giving room for plain bytes | 256,000/s and 1,084 MiB |
| The simulator, 150,000/s for 12 s, callers and servers on 8 cores, without the third cure (b3e3545) | Nothing was saved from 12 s to 38 s, and 46% of the steps were given up. |
| The same with it (ac2f04b) | 29,000 to 137,000/s throughout. Every step was saved by 26 s, every promise held, and a server peaked at 767 MiB. |
| A scripted server of 20,000/s, offered twice that by callers who wait 2 s | 73% of its capacity was answered in time. Leaving out what had less time than the last answer took gave 77%, and a margin of a quarter on that gave 100%. |

Refusing by age at the server was not built. A refusal costs a server a good part of what a step does, and the caller comes back; a stream that is not read costs nothing.

Holding streams back must not let a slow handler or a lost shard keep everyone out. So a crowd of which under 1,024 are answered in 250 ms stops counting.
The first form subtracted a number for it, which only fell when the load fell below it, so each stall would have raised the limit for good. Now those very requests stop counting.
I blamed that flaw for the first run that still collapsed. A trace of the client's queues showed that it was the walk.

A slow subject that was sent 16,384 requests, and answered over 4,000 a second, still slowed the server's other busy streams to its own pace.
Now each stream may always have its share of the 16,384, as if one more were waiting. In a scripted test, a second stream went from 1,024 in flight to 6,144.
Counting only so many of each subject's requests was not built: it would turn a flooder's wait into refusals and retries.
Offered 1,200,000/s on three streams with the data in memory, the servers then saved 412,000/s and one peaked at 868 MiB. Hundreds of busy streams were not tried.

Still open:

- Such a subject still slows the other requests on its own stream, [except in the Go client](bugs/a-slow-subjects-backlog.md).
- In one overloaded run the client saw leaders change. The cause was not looked for; the disk was shared with other work.
- The simulator's callers use a goroutine for each retry. On 4 cores shared with the servers they took three, and little was saved. That was not run again after the third cure.

The 16,384 was [later halved](batches.md#bystanders).
