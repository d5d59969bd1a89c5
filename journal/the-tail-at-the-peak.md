# The tail at the peak

## Problem

At the peak of plain steps the p99 went from 106 ms in version 5 to 481 in version 6, though the median fell. I expected checkpoints, sealing or the second flush.

## Finding it

A traced build logged each checkpoint, seal, slow flush, collection and wait for memory, and one request in a hundred with its subject.
`tessel bench --local --server-cores 4 --concurrency 16384 --warmup 3s --seed 2711` on a quiet machine, one run each:

| | Thousands a second | p50, ms | p99 | p99 without the 20 busiest subjects | Their share of the slowest 2% |
| --- | --- | --- | --- | --- | --- |
| Version 5, 8 s | 381 | 36 | 116 | | |
| Version 6, 8 s | 418 | 27 | 309 | | |
| With one flush, 8 s | 432 | 25 | 309 | 87 | 99% |
| 30 s | 341 | 32 | 375 | 116 | 96% |
| No sealing, 20 s | 361 | 31 | 387 | 82 | 100% |

Those 20 subjects send 8% of the requests. Appliers waited for memory for 3 ms in all. So storage was not the cause. On a shared machine, at a third of the rate, none of this showed.

**Cause.** "Share a client's window among the subjects that have backlogs" gave each subject with eight requests under way an equal part of 1,024. At the peak dozens have eight, merely because a save takes 25 ms.
So the busiest got about 30, where it needed over 100, and its requests queued in the client.

## Options

| | Against it |
| --- | --- |
| A window of 1,024 for each, as in version 5 | A few slow subjects fill the stream. |
| As many as the subject had answered in the last 100 ms | Forty slow subjects queue for 100 ms each, which is all that a busy server takes in. It also fails once a save takes longer than that. |
| Wider for attempts that nothing overtook | Subjects that are all equally slow overtake nothing. |
| **Wider while its attempts take at most 25 ms longer than those of subjects with no backlog** | |

The last measures the subject's own queue, as TCP Vegas does. With only slow subjects on a link it earns them nothing, so they keep their shares. The client's clock has ticks of 50 ms, but their rounding averages out.

**Test.** `client.TestABusySubjectThatKeepsUpWaitsNoLongerThanOthers`: 134 ms before, for a save of 30.

## Result, and what is left

One run of 22 s gave 351,000 steps a second and a p99 of 179 ms, where 30 s had given 341,000 and 375. **The aim of 100 ms is missed.** Without the busiest subjects it was 128, and they still had 65% of the slowest 2%.

- With 16,384 callers the mean wait is 47 ms, so the aim allows little more than twice the mean.
- Leaders moved throughout: 80 to 250 changes were noted by the three servers in each run, about half of them with the balancing of leaders turned off. A busy subject then has to earn its window again.
- The disk was at its limit of 1.1 GB/s, and 284 flushes took over 15 ms. See [packed proposals](packed-proposals.md).
- Each server collects about once a second, for 40 to 90 ms of CPU.

The busiest subjects are no part of the p99 of commitments, which was 276 to 344 ms. That is about 16,384 over one server's rate, so I take it for a closed loop's queue gathering at the slowest server. It should fall as the rate rises.
