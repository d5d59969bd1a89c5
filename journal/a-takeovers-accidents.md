# A takeover's accidents

**Problem.** From the suspicion to the last answer took 50 to 80 ms on three servers, where its round trips and flushes need about 5. On twenty separate machines two freezes of eight cost 225 and 320 ms, and a rack's 732.

## Three servers: the cores were full

I had expected the loads of a few hundred subjects to be the cost. Traces showed that each took under 0.1 ms, while 20 to 60 goroutines waited for a core.
So I sampled at 5 kHz with `perf record -k CLOCK_REALTIME`, and kept only the 60 ms after each of six suspicions. The two survivors used 304 ms of the 360 that they had.

| ms of CPU a fault | What | Why | Now |
| --- | --- | --- | --- |
| 14 | A new leader counts what is parked. | Its scan of one table ended where the next began, and sorted that too. The next held every subject's name. | A scan sorts no table that it ends before. |
| 11 | It lists the outboxes. | That wrote back every head and lane, under the lock that the first steps need. | It writes back only claims. |
| 14 | Reading the uptime | A system call of 284 ns, and far more with cold caches, about ten times for each load | 60 ns, from Go's clocks. The time suspended is read again when the wall clock jumps, and every 10 ms. |
| 42, 7 and 9 | Loads; a mark on disk for each retried request; new goroutines' stacks | One job for each subject | For the host's batches |
| 25 | Checkpoints and comparisons | They happened to be due. | Left. Holding them back needs a signal through every layer, for a gain in one fault of several. |

An earlier trial had put the new leader's duties off by 100 to 330 ms, and showed nothing in the noise. That would only have moved these costs, and delayed messages.

## Twenty servers: waiting for others

| Symptom | Cause | Now |
| --- | --- | --- |
| Every shard of the victim had saved a step by 61 ms, and a caller waited 320. | The victim also ran subjects of a shard that it did not lead. That leader's link to it was idle, so it had no suspicion of its own, and fenced only at the silence of 350 ms. | It fences a run that any two servers suspect, and requests leave that host at once. `node.TestARunIsFencedThoughOnlyOtherServersSuspectItsHost` fails without that. |
| After a rack froze, three new leaders led only 160 to 170 ms after their elections. | The rack had two of their five servers, and a leader waits two ticks before three will do. | With spares it asks one after two polls, or 10 to 20 ms. |

The long wait was [brought back on purpose](bugs/two-old-disks-lost-a-step-saved-during-a-stall.md), since the last steps before a power cut would otherwise be on three servers. With [a spare](a-spare-fourth-copy.md) they are on four, and `spec/thin.pml` lets that happen at any time.
So only a site with no spares still waits. `node.TestABusyRackThatIsCutOffCostsOneWaitForAFourthServer` went from 202 ms to 62, on simulated time, and now demands 100.
The price is that a fourth server which is merely 20 ms late makes its leader send a note to every other server, at most twice in 100 ms.

## The barrier

A successor waited a whole lease from the fence. But a lease counts from before its step or confirmation was accepted, and the victim had been silent for 40 ms by then.

| Option | Verdict |
| --- | --- |
| The leader puts in its fence when it last heard the run. | A command of that run may be in the log between that reading and the fence. |
| The run's row has the clock of its last accepted command. | A row for each batch, and at calm loads a batch is two steps. |
| **The same, rounded up to 10 ms** | At most 100 rows a second for a run, and a barrier that is 5 ms too long on average |

A repeat of a step is not logged. I first logged it, and the property that a repeat changes nothing failed. It need not be: a repeat is also accepted after the fence, so its lease must count from the first try anyway.
A restore or an abandonment still counts from its own entry, since later grants may be lost. `spec/failover.pml` holds, and finds the overlap if either a release or a confirmation goes unlogged.
`shard.TestASuccessorWaitsOnlyWhileAnActionMayStart` let five seconds pass before its fence, and now releases just before it.
