# Suspecting a busy server

## The problem

At 50,000 events a second, a frozen server's subjects were away for about 520 ms on one machine, and 600 to 850 ms or more on separate ones. The aim is 80 and 150 ms.

One failover on separate machines, stamped from the servers' logs once the detector below was in place:

| stage | from the freeze | floor |
| --- | --- | --- |
| The first survivor suspects it | 26 to 78 ms; 350 before | The stalls of healthy machines. They reached 30 to 60 ms about once a minute on each link. |
| A new leader is elected | 48 to 102 ms | Two round trips and two flushes, about 8 ms |
| It proposes the fence | 5 to 8 ms later | One round, which could ride in the leader's first entry |
| The worst subject saves | 200 to 400 ms | One more round |

So detection was the largest stage, and is no longer. What is left is work: each survivor gets about 8,000 requests a second for subjects that it has never
loaded. In a profile of the second after a freeze, loads took 27% of the survivors' CPU, and over half of that went on reading journals' tails. The backlog
that built up during detection drains only as fast as the spare cores allow.

## Suspect, then silent

Silence drops the link, loses the frames in flight, changes the status and starts the clock for repairs. Making all of that ten times quicker would make each
false alarm costly. So there is a second, earlier state, which does only what is safe and cheap: it starts elections, fences runs, and moves waiting requests.

- **Which links.** One that carries a steady run of Raft frames promises a frame at each tick of 5 ms, in the spare byte of its heartbeat. An idle site sends what it did before.
- **How long.** Twice the longest recent gap, which fades with a half-life of 10 s, and at least 30 ms. A gap that raised a false alarm counts one and a half times, and fades over 10 minutes.
- **Two must agree**, as for any election or fence. The first runs showed elections waiting for the more patient survivor: one suspected after 35 ms and the other after 94. So one server's
  suspicion now cuts another's patience to the least.
- **Callers.** A leader's suspects are in its presence and in the routes, which are now pushed when they change. Other servers and the Go client send their requests again at once. Before, the
  client waited for its own 200 to 400 ms.

## What each change gave

| change | measured | before | after |
| --- | --- | --- | --- |
| Suspicion, with callers following it | Three servers apart, four freezes of each build, side by side | 593, 688, 786, 849 ms | 223, 301, 491, 5,388 ms |
| One suspicion hastens another | Not measured by itself | | |
| A new leader with witnesses asks for a heartbeat | Five servers on fake time, three runs | 106 to 109 ms | 43 to 44 ms |
| All of it, with the other changes since the first release | One machine, three runs of each build in turn | 490, 517, 539 ms | 87, 135, 145 ms |
| The same | Apart, six freezes of each build, side by side | 622 to 1,311 ms, median 970 | 207 to 730 ms, median 326 |

The 5,388 ms was another fault. Subjects whose host had only frozen were counted as having killed it, and were then tried one at a time
([parking-review.md](parking-review.md)). It did not come back after that fix.

Witnesses: a new leader holds back its follower's first acknowledgement until the witnesses count, and they count only after a later entry. Raft, having seen no
acknowledgement, sent that entry only after the next heartbeat, up to 100 ms later. That wait was in every failover on a site of five or more.

## What failed

- The first detector remembered a false alarm, and put later stalls of the same length into the short memory. Its own test, with one stall a minute, then raised five alarms in an hour.
  A stall that comes again now refreshes the long memory.
- Under a closed loop at full speed, servers do suspect each other, and one run in two had a needless fence. No request failed.
- One run on separate machines had waits of 12 s, and a p99 over 100 ms before any fault. The first release was as bad on the same machines a few minutes later, and both were well on others.

## What came next

Loads were then the largest stage, and a lease was at least 500 ms. [warm-successor.md](warm-successor.md) goes on from there. A cut in one direction is still found by silence.
