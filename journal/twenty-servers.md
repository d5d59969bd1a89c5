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

## On twenty machines

These were virtual machines that spend their own cores on their network, with round trips of about 3 ms. They differ in speed by up to two. At the peak their hosts withheld up to 1.8 of a machine's four cores, and 0.3 in the median.
The build had [the mended restart](ready-for-the-next-failure.md). Each figure is of one run, on a new site. The loads that gave figures had no error or wrong answer.

| The longest wait, at 50,000 requests a second | Version 4 | Version 5 | The aim |
| --- | --- | --- | --- |
| Eight power losses 9 s apart; the six that hit a leader, ms | 113, 122, 170, 196, 370, 1,171 | 59, 84, 93, 94, 111, **207** | 90 in the median, 150 at worst |
| A rack of seven loses power | 839 | **321** | 250 |
| A rack of six freezes | 612 | **656** | 250 |
| All lose power, and start 2.3 s later, s | Not run | **6.8, 6.9** | 3 after the start |
| The calm median, ms | 14 | 11 | |

| Commitments, thousands a second | Version 4 | Version 5 | Each server's, over that of three | The aim |
| --- | --- | --- | --- | --- |
| Three servers, 12,000 in flight, 30 s | Not run | 65 | | |
| The same with keys, 15 s | Not run | 34 | | |
| Twenty, 72,000 in flight, 30 s | 178; p99 6.2 s | 279; p99 3.4 s | **0.64** | 0.8 |
| The same with keys, 15 s | The load failed, and its message was not kept | 132; p99 4.5 s | **0.59** | 0.65 |
| Twenty, offered 200 | | p50 42 ms, **p99 520 ms** | | 250 ms |

## The answers

1. **The waits are the servers' own.** The guess that one machine's cores caused them was wrong. With 80 cores the start took as long as with 32, and a frozen rack took twice as long.
   One server had its first link 0.1 s after its start and its last after 0.7 s, so most of the 4.5 s comes later. The frozen were suspected after 30 ms, and the longest wait ended soon after they "fell silent", at 500 ms.
   That suggests that something waits for silence where suspicion would do. The start is not traced; the rack is, [below](#the-frozen-rack).
2. **A loss of power costs about what a kill does**, plus the round trips. These machines come back at once and reset their connections, so a freeze is the harder fault.
3. **No.** At the peak the median wait is 60 ms and the p99 over 3 s, so a few shards hold most of what is in flight. The machines were 55 to 70% busy. Servers called themselves slow 15 times and gave their shards up,
   after which one led three and another none. The profile is as flat as on one machine, with system calls at 11%.

## The frozen rack

The logs corrected two things. Silence takes 350 ms, not 500. And the six did not freeze together: three followed the others by about 110 ms, which is part of the 656.

The guesses from reading were a fence that waits for silence, a client that retries at another frozen server, and an election's turn left to a frozen voter. None showed.
On fake time, with 20 servers, 24 shards, 3 ms round trips and 4,000 requests a second, a trace of every attempt showed that **shards which had kept their leaders stood still too**, up to 22 of the 24, and all went on at one tick.

A step needs [four of its group's five servers](witnesses.md#a-fourth-copy). Three would do only once two were silent, or 100 to 200 ms late. Five servers on three racks are two, two and one, so a rack often takes two.
One server's failure never meets that wait, and a new leader begins it afresh.

| When three will do | Verdict |
| --- | --- |
| After a shorter lateness, whatever its cause | Not built. Two slow flushes would then cost a step its fourth copy. |
| When the leader itself suspects two | Not built. A new leader's link to a witness was idle, so it has no suspicion. In the logs only 4 to 6 of the 14 survivors suspected each frozen server. |
| When two are suspects, at once | It would save 10 to 20 ms more, but hearsay would cost the fourth copy though both answer this leader in time. |
| When two are suspected, by the leader or by any two servers, and the fourth copy is 10 to 20 ms late (kept) | What a restart may rely on is unchanged. The price: two servers that both stall for 30 to 200 ms now leave some steps on three, until either is back. |

| The longest wait, ms | Before | After |
| --- | --- | --- |
| Fake time: each rack is cut off | 175, 187, 182 | 65, 72, 55 |
| The same, its servers 20 ms apart | 203, 235, 240 | 70, 69, 70 |
| Twenty processes on 32 cores, 50,000 requests a second: each rack freezes for 2 s, in three runs of each build in turn | 312, 353, 258; 236, 242, 193; 256, 236, 197 | 88, 83, 86; 90, 85, 89; 75, 89, 72 |
| The same, until an action starts: the median and the worst | 250, 418 | 72, 157 |

With one server already dead, a single stall of 30 ms has that price.
No answer was wrong, and the runs took the same CPU. Separate machines were not measured again, and this wait and the uneven freeze explain only about half of their 656 ms.
The rest may have been the backlog of nearly every shard, which is a guess.

By reading, a server that leads nothing and shares no busy shard is suspected by nobody. So in a lull the wait can still be 100 to 200 ms.

The shorter wait was [later undone](bugs/two-old-disks-lost-a-step-saved-during-a-stall.md).
