# Twenty servers

## On one machine

A terminal has 20 servers, and version 5's takeovers and costs had been measured only on three. So 20 ran as processes on 32 cores and one disk, in three racks, with 24 shards and four threads each.
`bench/failover --server` gave them 50,000 requests a second through three faults of 2 s. Then `tessel bench --action process --concurrency 72000` ran for 5 s. There were three runs of each version, in turn, with no error or wrong answer.

| | Version 4 | Version 5, before this work |
| --- | --- | --- |
| One is killed: the longest wait, ms | 81, 73, 74 | 80, 73, 78 |
| A rack of seven freezes | 282, 456, 301 | 299, 247, 283 |
| All are killed, s | 38, 17, 26 | 6.6, 6.4, 6.2 |
| Commitments, thousands a second | 92, 135, 134 | 169, 218, 173 |
| Their p99, s | 2.0, 1.9, 1.7 | 3.2, 1.3, 2.5 |

## What one machine cannot say

1. Are the 4.4 s after a start, and the rack's 283 ms, the servers' own? Here the survivors share 32 cores and one disk with the load, where they should have 80 and 20.
2. What does a real loss of power cost? A killed process closes its connections, which tells its peers at once, and keeps its unflushed writes.
3. Does each of 20 servers keep 0.8 as many commitments as each of three? Here the machine was full first.

Those need 20 machines of 4 cores, and two of 8 for the load.
