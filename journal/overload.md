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

The client's own slowness with a million requests in flight was not cured. It walks all of them every 50 ms under its one lock, which is a
suspect, but no profile was taken.

## Overload drains slowly

In the long run the servers saved 20,000 to 50,000 steps/s while retries used the rest of their time, and 1.2% of the steps were given up
after 30 s. A server's memory reached 1.8 GiB. Every waiting request is resent each second, and nothing tells callers to slow down until a
limit on requests in flight is reached. Refusing by a request's age in the queue was not tried.
