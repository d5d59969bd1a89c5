# A server that is slow, and a link that keeps stalling

## The problem

On separate machines, one server with packets 40 ms late, 10% loss or a disk of 300 operations a second raised the site's p99 3 to 30 times, for as
long as it lasted. Only a flush of 128 ms or more was ever noticed. And once, with no fault made, a site of five had waits of up to 28 s while two of
its servers relinked to each other again and again.

## Who judges

A stalled disk already drains its own server, which moves leaders, subjects, the Go client, tractors and `/readyz`. So a slow server does the same, with
the same probation, and only the evidence is new.

| Option | Result |
| --- | --- |
| The site clock's round trips | Not built: one a second cannot give a verdict in 2 s, and asking every server more often grows with the square of the site. |
| A server times its own round trips | Not built: one that is throttled sends its probes when it wakes, so they look quick. |
| Neighbours time it, and report each period's times | Found late packets in 1.2 s, but stalling links only in 2.8 and 3.2 s. |
| Neighbours keep the score, and report that | Kept. A lost report costs nothing: 2.4 and 2.6 s. |

Each server probes at most four others, every 25 ms, and only if its log was flushed since the last probe. So an idle site sends nothing, and probes never
outnumber flushes by more than four to one. A period's longest round trip counts, not its mean: a server that runs half the time has a mean of a quarter of its pause.

The thresholds (three times, 20 ms and 10 ms) were chosen to lie between the calm figures of separate machines and the faults above. They were not tuned.
A test of the judge found one mistake: an idle neighbour's old flush times still counted, so a site whose disks all turned slow could blame its one busy server.

Slowness is a warning and no problem, since the server's copies still count and a deploy need not wait. For the same reason it is still given replicas:
on a site of four it may be the only place for a repair.

## An overloaded site shed a server

At first, comparing with peers and sparing a third at most seemed enough, and a closed loop at its peak of 90,000 a second shed nothing. But offered 70,000 a second
on six cores that other work also used, a site drained a server four times, with reasons such as "round trips to it take 617ms, against 130ms". Its p99 was 54 s, and 3,691
requests timed out. Under overload some server is always three times worse than the rest, and the rest cannot take its work.

So a neighbour that is busy itself cannot start a drain. Much the same run then shed nothing and had no errors, though it was still overloaded, with a p99 of 19 s.
That is one run each, with different other work beside them.

## Results

p99 in ms on fake time, at 200 requests a second with flushes of 1 ms. Calm is 2.6 to 3.4 on three servers, and 4.2 to 5.4 on five.

| One server has | Before, on 3 / 5 | After, on 3 / 5 |
| --- | --- | --- |
| packets 40 ms late | 83 / 125 | 3.7 / 4.5, from 2 s |
| flushes of 30 ms | 71 / 79 | 2.8 / 4.5, from 2 s |
| every link stalled half the time, for 100 to 300 ms | 303 / 335 | 3.8 / 4.9, from 5 s; about 167 over the five seconds from 2 s |

The last stands for lost packets, which the rig lacks. It misses the aim of 2 s.

Three real processes on a crowded machine, at 2,000 a second on 6,000 subjects, with one stopped for 50 ms in each 100, one run each: before, the p99 of
each 5 s stayed at 55 to 64 ms. After, the server blamed its CPU in about a second, and the p99 was 48 in that window and then 7 to 8.

With the rule about busy neighbours, that run gave 5 to 6 when calm, 34 in the first window and then 3 to 5. At 20,000 a second on 200,000 subjects the machine's other
work mattered more. Without the change the p99 stayed at 62 to 84, and with no fault it was 9 to 26. Three runs with it found the server after about 1, 2 and 6 s.
Two then settled at 10 to 22. In the third, later windows were 30 to 120, for a reason that was not traced.

On separate machines, at 50,000 a second on three servers, packets 40 ms late and a disk of 300 operations a second were each found within about 1.2 s. The p99 was
back near its calm value after 5 to 10 s, where the first release's stayed at 100 to 250 ms. When the disk turned slow while another server was still on probation, it was shed only
once that had ended. One such run had waits of up to 7.9 s, and its logs were not kept. Two more tries at it had 0.8 and 1.2 s at most, so the cause is not known.

A drain hands subjects over one by one, at 20,000 a second at most. A slow server has 1,024 under way for each shard, not 32, since each takes
several of its long round trips. That is arithmetic, and was not measured. With 70,000 subjects the move still takes over 3 s.

## The waits of 7.9 s

Five sites side by side each had one server's packets late for 10 s, and then another's disk capped. Two had waits of 4 and 11 s, and goroutine dumps showed why.

1. The first server was well again, but on probation, and held the one place that a site of three can spare. The slow disk kept its shards for 9 to 17 s.
2. Its checkpoints fell behind until memory was full. Then all its appliers waited in `awaitRoom`.
3. A transfer of leadership waits until the leader has applied its whole log. So when it was shed at last, it could not leave.

Now a transfer waits 200 ms for that at most, and a server that is only on probation makes way. Making way took three tries.

| Try | What happened |
| --- | --- |
| It makes way for any server that is slow now | The disk was shed after 2.5 s. But in one site of five the two swapped again and again, with waits of 28 s. A server on probation was judged by the lenient rule that is meant to prolong a drain, so a merely busy one claimed the place. |
| The lenient rule only while it is shed, and no making way while behind | With the first server still under a CPU quota, all five sites had waits of 9 to 14 s. It looked well with no work, and was then given half of the other's shards at once. |
| A server on probation gets shards only one by one | Kept. It has a test on fake time. |

The next real run never came to making way, since the first server, under its quota, was still found slow. So the disk kept its shards, and four sites of five had waits of 19 to 41 s.
A slow leader that has not applied its log for 300 ms now gives its shards up even if the site cannot spare it. That last change has a unit test, and **was not run on real machines**.

## Finding it sooner

| Fault | Why it was late | Change | Found after, in five sites |
| --- | --- | --- | --- |
| 10% loss | TCP hides most losses. Round trips show only its timeouts, in about one period of three. | Read the kernel's count of repeats, less those that proved needless. | 3 to 10 s before; 0.7 to 0.9 s after |
| A CPU quota | Its neighbours counted as busy, once for 9.6 s. And its backlog grows for as long as the verdict takes. | A busy neighbour has a say against a server that is six times slower. One that is starved in three periods running needs only three. | 1.2 to 4.7 s before the second change; 0.7 to 1.0 s after |
| Packets 40 ms late | A period's longest round trip is 10 to 15 ms on a busy machine, so three times that was a near thing. | The shortest counts too. | Up to 4.8 s before |

Its subjects now leave [all at once](yielding.md).

## Measured side by side

[The figures](earlier-figures.md#when-a-server-is-slow-stops-or-returns) are from several builds within half an hour. Late packets, loss and slow disks have 5 or 10 faults, where 20 were wanted.

- **They depend on when the fault is taken to begin.** Waits rose 0.3 s after the call that set each condition had returned, in every run, so that is the start. Counted from 0.3 s before
  it returned, the medians are 2.1 for late packets, 2.3 for loss and 4.4 for the disk. So the disk is found only just in time: its verdict came after about 1.5 s.
- **Two servers are the limit apart.** Under a CPU quota nine of ten were shed within a second. Faster sites were then back at their calm p99, and slower ones stayed at two to three times it.
  Each leader has half as much work again, still sends to both followers, and has no choice of the quicker one. No profile showed one large cost. Sending to a slow follower in rarer, larger batches was not tried.
- **A return misses.** The p99 peaks 2 to 6 s after the start, while the server catches up and the other two still carry everything. Unpaced catching up was [worse](yielding.md#returning). A slower rate was not
  tried, and would leave steps on two copies for longer. On one machine the replay and the timers share four cores with everything else.
- One machine of the fifteen was often shed with no fault made. It was slower than its peers, so that is as designed, but it makes its site's calm figure one of two servers.
- Under the CPU quota, the first release cancelled 1,362 commitments in three of five sites.
- Three stops with 2 million subjects took over 1.6 s with the subjects still being created. A fourth took 3 s, and its load did not finish in time to be checked.

## Needless failovers on a calm site

The first run on 20 servers had 58 in 21 minutes, though all 671,315 commitments ran once. I took the stalls for the virtual machines', and was about to make the detector more patient.
But a real-time thread on each machine had stalled at none of 33 of them, and Go reported pauses of 72 to 136 ms for collections.

Five servers were restarted with Go's flight recorder. In 13 of 14 traces the goroutine that seals a segment ran for 40 to 140 ms without being preempted, and a collection that began meanwhile
stopped everything else. The traces end inside the compressor, as it appends to the segment's buffer, so the likely cause is that buffer being copied as it grew. It is now made large enough at once.
The next run's build also had another compressor, and other changes. It had 3 in 48 minutes, all in the first 9, and one of them at a stall of the machine itself.
A failover is counted when two servers suspect a third, and that one then finds its run fenced. So that run is short of an hour, and one over the aim.

For an hour, twelve busy loops shared one server's only core for 10 s in each 30. That gave 38 failovers, and no more towards the end: 7, 7, 14, 3, 3 and 4 in each ten minutes.
Of 289 suspicions and silences, 24 came in the 6 s after a burst and none later, so they did not keep themselves going. The shards refused 935 reports as being on an earlier release. I take those
for repeats, since every commitment ran once, but did not trace one.

## The link that keeps stalling

Stalls of 100 to 300 ms between two servers first showed nothing: the p99 stayed under 5 ms. Callers went straight to leaders, and the third server made each
quorum. The link matters when requests cross it, so the test's caller knows only one server. Even then no wait passed 112 ms, until the link was also narrow.

Each stall moved the link to a relay after 100 ms, and each recovery moved it back, since a direct link always won. Every change loses the frames in flight,
and all that is unanswered is sent again. On a narrow link the repeats are not through before the next change, so the backlog grows, and with it the next repeats.
Nobody is ever silent, as in the real case.

Now a direct way that fails twice in 10 s is shunned for 4 s, doubling to a minute. The relayed link stays. With no relay, a stall is waited out for 250 ms.

| Over 21 s of stalls | Before | After |
| --- | --- | --- |
| Links made, on a link of 400 KB/s | 88 | 8 |
| Bytes between all servers | 31.5 MB | 31.0 MB |
| p99 there | 3.8 s, and rising | 0.10 to 0.12 s |
| Longest wait there | 4.9 to 6.1 s | 0.2 s |
| p99 on a wide link | 91 ms | 3 ms |

The remaining waits come when the direct way is tried again. Numbering frames and resending only the lost ones would make any change free. It was not built,
since it keeps every frame until it is acknowledged, on the path of each step.

This is a cause that gives the same signs. The real case left no trace that could prove it the same, and on five servers the rig's waits stayed under 0.4 s.

On real machines, a route between two of five servers was dropped for 100 to 300 ms at a time, for 20 s. The first release relinked five times as often as today's code, but neither had a wait
over 0.31 s. So the relinking is reproduced and mended, and the 28 s are reproduced only on fake time.

## Busy, and not slow

On twenty machines, servers drained for reasons such as round trips of 33 ms against 6, while they waited 15 ms for a core. Only the neighbours' load had a say, and on a large site they have room while one server is full.

| Option | Verdict |
| --- | --- |
| Never drain a server whose cores are busy | Not built. A bad link or disk would be missed at the peak. |
| Higher thresholds for all | Not built. Packets 40 ms late lie among those figures. |
| A server that uses 55% of its cores adds its own wait for one to the usual times. It drains at six times that round trip, or three times that flush. Short of it, it [leads fewer shards](even-leaders.md#machines-of-unlike-speed). (kept) | One that is stopped half the time cannot use 55%, and lost packets and starving count as before. |

The 55% was not tuned, and those servers' own use of their cores was not recorded. A machine whose host withholds half its cores is still drained.
The price: a busy server that waits 5 ms for its cores, and whose packets are also 40 ms late, can take 16 s to be relieved, and on a small site keeps some shards.
