# Questions between subjects

## The problem

A job asked a block for a slot by `Tell`. The block refused as `full`, the job never heard, and it failed 10 s later on a timer of its own.
To do better, each question needed a reply command, a timer, a check for stale replies and an `init` to break the circle of definitions. A refusal could not be sent back at all, since it drops the whole decision.

A container that was shipped to the mistyped site `nroth` kept a paging alert on for good, since nothing could take a message out of an outbox.

## Where an open question lives

None of the other options was built, so they have no numbers.

| Option | Why, or why not |
| --- | --- |
| A table of questions in the shard | It needs its own limits, alarms, echoes, loading, mirror, firing on board, listing and rule for retiring. Timers have all of those. |
| A commitment whose action is a request | A failover puts it in doubt, it has no order among messages, and a tractor cannot start it offline. |
| A library over `Tell` and `Schedule` | It cannot send a refusal, and each language needs its own. Open questions would be in the application's state. |
| **A message and a timer** | The timer is the question's only record. The step that uses it up runs the handler, and a timer is used up once. |

The shard gains two checks. A step answers only the question that it takes, and once. A step that handles an answer must cancel that question's timer.
The first also lets a tractor answer outside its credential's `--send-to`, since it can reach only those who ask.

An id is made like a commitment's. The position of the asking entry would be shorter, but a restore uses positions again, and an old answer could then end a new question.

## Choices at the edges

- **Only a handler's decision answers.** A retired receiver has no journal to send from, and receivers tell repeats by their senders' positions. So its asker gets a timeout.
  A discard does not answer either: one of a `may_repeat` item would say "it never ran" of a command that did.
- **A question runs after its timeout.** Expiring it needs two sites' clocks to agree, and the sender still could not know. Order gives a way to undo it.
- **An unfinished site.** Stripping the id would keep the queue moving, but every such command would run and time out with nothing to say why. So the question waits, and shows as stuck.
- **A tractor of version 4** is the opposite case. The screen that withholds newer items would let the sender's later messages overtake the question. So the field is advisory, and that tractor runs the command in its turn.
- **A late answer to a retired subject is dropped.** Timing out and then retiring is ordinary, and parking the answer would page an operator each time. Nor is a second answer after a restore held as `may_repeat`.

## Discarding

The shard drops the parcels at once, and leaves an inbox item for the holder to record. Letting the holder's step do the dropping would have made a discard wait for an offline tractor, and impossible for a retired sender.

Dropping is not enough. A restored receiver is sent what it lost from the sender's journal, by stretches of positions, and that brought a discarded message back. So each discard leaves a row, which that resending obeys. The row also gives a repeated command its first answer.

## Checks

Two bugs were planted, and each was run on the six of the first twelve seeded days that have questions.

| Bug | The checker says | Days that fail |
| --- | --- | --- |
| An answer leaves the timer set | a question ended twice | 6 |
| A delivery loses the refusal | a sender heard what its receiver did not answer | 6 |

At first only five failed. The sixth waited at most 50 ms, with links of 10 ms and flushes of 8, which leaves no time for an answer. The shortest such bound is now 300 ms.

The simulator's question first went into the fixed-size record of a step's mail. Version 4's simulator decodes that in the upgrade tests, so it now follows under a flag of its own.

## Numbers

Three servers and the load shared four cores of a machine whose load average was about 40, so these are rough.
A question is three steps and two deliveries, and four rounds of the log lie between asking and hearing.

| `BenchmarkQuestions`, three runs | Questions a second | Median wait, ms | p99, ms | Servers' CPU for each, µs |
| --- | --- | --- | --- | --- |
| One at a time | 223, 152, 226 | 3.5, 5.4, 3.4 | 14, 19, 14 | 5,520, 5,610, 5,800 |
| 1,000 senders | 9,500, 11,800, 11,700 | 89, 76, 75 | 231, 176, 179 | 417, 333, 341 |

Work that asks nothing passes a few more tests for nil.

| `tessel bench`, CPU for each in µs, run in turn | Before | After |
| --- | --- | --- |
| A plain step | 28.2, 26.1, 25.1 | 33.2, 26.5, 25.2 |
| The same, with the new program first | 31.1, 34.0, 31.9, 32.0 | 26.5, 26.6, 31.5, 30.2 |
| A commitment | 73.6, 64.0, 73.7 | 74.1, 67.2, 71.6 |

The order of the runs matters more than the program, so any cost is below this noise.
