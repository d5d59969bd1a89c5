# A second reading of the quick failover, backlogs and slow servers

The question was whether a suspicion that turns out wrong costs anything but time. All runs were of whole sites in memory, on fake time.

## Faults found

| Fault | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A leader dropped the wakes of a host that it alone suspected. Nothing was fenced, so only the sweep made up for them. | A timer fired 780 ms after a stall of 90 ms had ended. The sweep takes longer the more is pending. | Only requests are held back from a suspect, since they come again by themselves. | `TestAMomentsSuspicionDoesNotLoseASubjectsWake` |
| A request that was too old to be sent again was given up when its holder became a suspect. | A handler of 2 s was answered `unknown` after that stall, while its holder worked on. | Such a request waits until its holder answers or is silent. | `TestAMomentsSuspicionDoesNotLeaveASlowRequestInDoubt` |
| A new leader with witnesses sometimes waited for a tick. | On five servers, 4 of 60 failovers took 84 to 108 ms instead of about 43, and failed their test. | See below. | `TestABusyServerThatIsCutOffIsReplacedLongBeforeItIsSilent` |
| A leader that had handed a shard to a server which then failed took no proposal until Raft gave up, after a second. | Callers waited 955 ms when the heir was cut off as the leader stopped. So did those of three far sites in six, when it only stalled for 95 ms. | A transfer to a suspect is called off. The wait is now about 48 ms, and at most 0.4 s in those far sites. | `TestAShardIsNotHeldUpByAnHeirThatFailsAsItIsHandedOver` |
| An open breaker was a problem in status. | A rolling restart would wait for as long as a target was down. | It is a warning. | `TestAFailingTargetShowsInStatusAndInWhatWaitsForIt` |

The slow failovers looked like a yield in the election, but a trace showed every election over in 2 ms. Each witness needs an entry that is later than its first reply.
The follower's acknowledgements are held until then, so Raft takes it for one that is being probed, and the limit on probes kept the second entry from it.
With one witness 2 ms further away, 8 of 8 failovers took 88 to 107 ms. A follower whose acknowledgement is held is now exempt while the leader settles.
Then 16 of 16 took at most 42 ms, and 100 failovers without the delay at most 48 ms.

## What held

- Under load, a site with round trips of 14 to 26 ms moved no subject, and nor did one with flushes of 30 ms. Both are now tests.
- 48 sites each had 15 stalls of 70 to 380 ms, as little as 100 ms apart. They had 3 or 5 servers, near or 20 ms apart, cuts one way or both, and actions of 5 to 900 ms with no check.
  Every commitment was fulfilled, and every action ran once. A smaller form is `TestNeedlessFailoversCancelNothingAndLeaveNothingInDoubt`.
- Another 48 such sites had three servers stopped and started in turn: alone, with a stall of the same or another server, or beside a slow one. Again every action ran once, and none stayed in doubt.
- By reading: a suspicion ends with the first byte on any link, or with silence. A client leaves a suspect only for a leader that it still hears.
- By reading: timers and wakes take turns at slices, a slice's least rate grows with its wait, and a batch without `most_alarms` fires as the first release's did.
- By reading: a request that has stopped being refusable cannot become so again by way of a retry's copy, since the parked row decides.
- By reading: the black-box check's rule on doubts now covers more releases than before. Its rule for moves sees only a hand-over through the inbox, which is how a late move acts on a held subject.
  The test of held-back uploads now has three cases, and shows each held back before its inbox is crowded.

## A wrong guess

A neighbour's score of a slow server fades only when it probes, so a server that was mended in an idle site might be shed again when load returned.
It was not. An idle site still flushes every few seconds, and the score was gone in about 45 s.

## Left as it is

- With round trips of 20 ms, the longest stalls become silences, and callers waited up to 1.5 s. In the one run that was traced, three such silences followed each other for 1.3 s.
- A server that can send but not hear is no suspect, since its bytes arrive. It is replaced only once it is silent.
- A needless fence ends the pins of its run, as a real failure does.
- Timers whose handlers take over 20 ms make their shard's backlog slow down to its least rate. By the formula, a steady 500 a second in one shard would then fire about 4 s late. This was not measured.
