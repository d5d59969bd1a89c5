# What version 6's fixes cost

Three runs each of 44e844a and a92b826e, in turn, on 32 AMD EPYC cores that ran nothing else. The fixes were timed only together.
Each run is `tessel bench --local --server-cores 4 --warmup 3s --seed 913`, with these flags.

| | Flags | Version 5 | With the fixes |
| --- | --- | --- | --- |
| Commitments, thousands a second | `--concurrency 16384 --duration 20s --action process` | 135, 154, 121 | 142, 136, 140 |
| With keys | and `--keys` | 73, 72, 73 | 70, 71, 69 |
| Their p99, ms | | 524, 610, 631 | 1,020, 836, 745 |
| The p99 through a freeze, ms | `--rate 50000 --duration 8s --freeze-at 3s` | 9.6, 6.7, 7.1 | 7.6, 7.0, 8.5 |

Keyed commitments are about 4% slower, and their tail is longer. That was not traced. The time away after the freeze was cut from the saved output by mistake, so it has no figure here.

## With checksums on rows, and a bound on calls in a hidden queue

The same runs at cf75d46f, which does not yet have the log's second flush. Version 5's own figures varied more on this machine.

| | Version 5 | With the fixes |
| --- | --- | --- |
| Commitments, thousands a second | 107, 142, 110 | 79, 99, 95 |
| Their p99, ms | 391, 303, 352 | 897, 659, 627 |
| With keys | 59, 69, 71 | 54, 59, 56 |
| Away after a freeze, ms | 73, 66, 63 | 63, 56, 52 |

## With the log's second flush too

The same runs at 6331d0f4. Which fix costs how much was not traced.

| | Version 5 | With the fixes |
| --- | --- | --- |
| Commitments, thousands a second | 110, 141, 162 | 79, 87, 84 |
| Their p99, ms | 442, 268, 244 | 934, 729, 1,204 |
| With keys | 63, 67, 72 | 53, 58, 59 |
| Away after a freeze, ms | 66, 53, 61 | 72, 66, 74 |

At b6e89bd and 4678621, with holds of 30 s, version 5 had kept 151, 126 and 142 thousand commitments a second, and 69, 65 and 64 with keys.

## With all of the fixes

The same runs at 5dc3f1e3. The time away was again cut from the saved output, so that row is from three more runs each, at ab353f52 on another such machine.

| | Version 5 | With the fixes |
| --- | --- | --- |
| Commitments, thousands a second | 125, 131, 138 | 86, 90, 79 |
| Their p99, ms | 322, 283, 287 | 729, 897, 913 |
| With keys | 71, 74, 65 | 54, 54, 45 |
| Their p99, ms | 741, 598, 774 | 1,073, 799, 1,180 |
| A step's median wait at 50,000 a second, ms | 2.3, 2.1, 2.8 | 3.3, 3.3, 4.2 |
| Away after a freeze, ms | 67, 53, 58 | 77, 110, 111 |

The time away has grown since 6331d0f4, in two runs of three. That was not traced.
