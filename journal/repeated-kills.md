# Repeated kills

## The problem

When servers are killed in turn, a failover takes several times as long as the first. There were two suspects. One was the rule that a server that has just started leaves an election to one that has not.
The other was the 10 to 40 s before a server that returns gets its shards back.

## What was measured

`bench/failover` ran with its defaults, on sites side by side. Each server had four cores of a machine of eight, and stayed down for 2 s. Each cell is one run: the median and the worst wait of a request, in ms.
No run had an error or a wrong answer.

| Site | With the rule | Without it | Without it, and shards back in 2 to 5 s |
| --- | --- | --- | --- |
| 5 servers, 18 kills 4 s apart | 831, 2,660 | 673, 1,042 | Not run |
| The same with the machines swapped, and segments' index pages kept in memory | 558, 712 | 530, 983 | Not run |
| 3 servers, 11 kills 9 s apart, with those pages | 368, 1,505 | 323, 741 | 419, 1,083 |
| The same with the machines swapped, 8 kills | 176, 411 | 372, 836 (7 kills seen), and 214, 373 | Not run |

In the first row, the host took more time from the machines with the rule, so that gap proves little. The wait of 27 s did not come again, but no run lasted two minutes.

- **On five servers the rule makes no clear difference.** After the first few kills each victim led 10 to 13 of the 24 shards with either build, where an even share is 5.
- **On three it gathers the shards.** From the third kill on, all victims but one led 21 to 23 with the rule, and all led 11 to 18 without.
  The waits at the kills are mixed, but those of the whole runs are not. With the rule the 99th percentile was 582 and 598 ms, and the longest wait 1,523 and 1,976 ms.
  Without it they were 89 to 196 ms, and 373 to 889 ms. The 1,976 ms fell outside every kill's window, and was not traced.
- **A quicker return evens the shards and gains nothing.** Victims led 7 to 13, and the waits were no shorter. It was not kept.

Twenty profiles of a second each, from the survivors of five kills in the first run with the rule, show 2.1 of 4 cores busy on average. Loads for callers were 11% of that, loads for standbys 10%, and reading segments 5%.
So no one cost stands out over a whole second. In one dump of goroutines, 32 loads waited for the lock in the store's `recall`. That lead was not followed, and no profile of blocking was taken.

## What changed

The rule is gone, for the sake of the whole runs on three servers. The price is that a cold server takes shards while a warm one could. One restart followed by one failure, which the rule was for, was not measured by itself.

One server turned its standbys off for an hour, because two kills in a row had landed while it followed. Loads for standbys were 70% of the follower's CPU, and they read the store,
where no kind's code runs. So the mark that blames a kind is now cleared for that read. A kill in the rest of a pass still counts. The change was tested, but not measured under load.

Repeated kills still miss the aim of 150 ms by far.
