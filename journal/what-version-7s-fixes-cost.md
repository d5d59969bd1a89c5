# What version 7's fixes cost

Version 6's fixes cost a third of the speed unnoticed, so these were timed together against 79a66c72, in three runs each in turn. [The manual](../docs/reference/performance.md#main-figures) has the runs.

| | Version 6 | With the fixes | Reading |
| --- | --- | --- | --- |
| Commitments, thousands a second | 77 to 79 | 132 to 140 | A gain that nobody sought. [Stated bounds on calls](stated-bounds.md) no longer throw slots away, so a commitment takes two entries again. |
| With keys | 53 to 59 | 45 to 58 | Level or a tenth lower, though it has that gain too. A [second replica](second-opinions.md) now confirms each grant, which is a fifth round. |
| Plain steps | 314 to 399 | 355 to 412 | Level |
| Away after a freeze, the median of five, ms | 84 to 92 | 77 to 101 | Level |
| The worst of five | 92 to 100 | 117 to 157 | **Worse in all three runs, and not traced.** |
| Away after a kill, the median of six | 89 to 100 | 86 to 133 | Level, within a wide range |

Five freezes a run are too few to judge a worst case. The suspects are the second replica's word on "not found", and what a server does when it resumes. Thirty faults, with each of those turned off in turn, would tell.

The kind `log` has a flat state, so these runs miss one cost. The guard against a handler that writes to its state takes a step on a state with a map from about 5 µs to 8 to 11.

The storm was timed only on one site with a fifth of the backlog. It synced in 4.8, 7.1 and 4.8 s, against 6.6, 5.0 and 5.0. Bystanders' p99 was 17, 20 and 16 ms, against 25, 16 and 16. That is level.
