# Seeded days in one process

## The problem

The faults that matter need two or three events to meet within milliseconds. A run on real processes takes as long as its day, and its
faults are listed one by one. On the fake time of `testing/synctest` a day of 8 to 50 s takes about 2 s of one core, so thousands can be drawn at random.

## What was chosen

**A seed writes a scenario file**, so the load, the timeline, the audit and the checker are those of `tessel-sim`. What the format cannot say
runs beside it. Each seed has its own process, so that a panic or a hang names its seed.

**Runs are not repeatable.** That would need a scheduler of our own under gRPC, Pebble and Raft. Five runs of one seed on one thread gave five
different logs. So the whole log of a failure is kept, and the bugs below were traced from such logs.

**Ambushes.** The first 1,200 days had faults at random times only, and found nothing in the runtime. An ambush strikes just after a server logs
a line, since lines mark elections, copies and changes of members. Ambushes and damaged files came in together, and the first bug followed.

**Nothing may sleep with a mutex held**, or fake time stops. With every flush slow, 15 of the first 16 seeds hung, because Pebble holds its mutex
while it opens. Its own bookkeeping files are now never slow. For the same reason a freeze stops a process's network and clocks, not its goroutines.

## What 7,520 days found

The simulation and the runtime both changed meanwhile, and none of these days had tractors. 70 ran under the race detector, which reported nothing.
No day broke a promise. These bugs stopped progress for good. Each has a test that fails without its fix.

| days | what happened | cause | fix |
| --- | --- | --- | --- |
| 2 | A group never had a leader again. | A learner alone held its own uncommitted promotion, after the leader lost its disk. Restarted voters took its log end as their floor, but a learner cannot lead. | Only voters set a floor, and answers give the membership as of the commit index. |
| 1 | A vacant subject was never woken. | It was pinned again to an absent host within one epoch, and the shard took the second unpinning for a repeat of the first. | An unpinning names the pin that it clears. |
| 1 | The same, with the pinned host alive. | That host was ousted while idle, and still had the subject in memory. Each wake read an empty inbox and did nothing. | A read of the inbox says which epoch has ended. |
| 7 | A server spun while starting. | Its disk filled as Pebble opened, and Pebble retries a failed manifest for ever. | Writes wait for room while the store opens. |

The logs do not show a host's memory or a pin's history, so the second and third causes were reasoned from the code and then reproduced in tests.

35 more days failed through the simulation's own fault:

- 31 left steps unsaved. A queued request expires by wall clocks, so a jump of a minute expires it at once, and that refusal is a right answer.
  The shard's clock would not jump, but it stands still in an outage, and stale requests would then run. The demand now excuses only that
  refusal, and only during a jump, and wants a receipt for every other step. It has not failed since, apart from the leaderless shard above.
  The expiry itself was [fixed later](review-findings.md).
- 1 hung because a write in memory could be reset before its reader saw the end. gRPC then retries without sleeping.
- 2 hung because Pebble's disk in memory deadlocks if it is copied during `Lock`.
- 1 hung because the last fix above made Pebble wait for room with its mutex held.

A further 300 days ran once tractors had been added, and none failed.

## With tractors

Seeds 1 to 80 and 100 to 1299 ran as tractors were added, three in five of them with tractors.

| days | what happened | cause | fix |
| --- | --- | --- | --- |
| 1 | A subject stayed docked after its undock was answered as done. | The tractor was dead with over 100 requests queued. The dock waited behind them, beyond what a description lists, so the undock saw nothing to undo. | A description always lists a pending move. |
| 1 | The same. | The simulator gave up on a dock when its time ended, and the request landed after the undock. | An operator's request ends before it is undone. |
| 1 | The checker found a rejected step in the journal. | A false alarm. A tractor on an old disk used the same position and epoch twice, and a retry met them by chance. | The list of rejected steps is recorded with each entry's run. |

Two days without tractors failed too, seeds 339 and 860. Then the 400 seeds of CI ran, and 312 and 369 failed.

| seed | what happened | cause | fix |
| --- | --- | --- | --- |
| 339 | A server spun as Pebble opened on a full disk. | The spin in the first table. It came back at the first try on code from before that fix, and in none of 52 tries after it. | None was needed. |
| 860 | A shard was silent for 100 s. | A server met a damaged block each time it started its replicas. It kept the store until it heard that the others were up to date, but died before it heard anyone. They had restarted, and waited for its answer. | It gives the store up after three such starts in a row. |
| 312 | A tractor never uploaded its backlog. The checker reported its steps as neither saved nor rejected. | A server granted credit on a link that the tractor had left during a cut. The tractor dropped it and then returned to that link, where the server still counted it and granted no more. | A server takes a link's credit back whenever the tractor attaches anew. |
| 369 | Two queued requests expired early. | The simulation's fault. A clock was a minute slow and an ambush then restarted the whole site, after which expiry goes by wall clocks. The excuse knew only of the restarts in the scenario. | It counts such ambushes too. |

The logs do not show credit, so the cause of 312 was reasoned from the code. Its test is a race: with half as many rounds, it failed 8 times in 10 without the fix.

The test for 860 found one more bug. A row that could not be decoded left its scan's iterator open, and Pebble then panicked as the store
closed, which ended the process. A scan now closes its iterator however it ends.

After these fixes the 400 seeds ran twice, and none failed. With the 7,520, the 300 and the 1,280 above, and these 1,200, that is 10,300 days.
Many share a seed.

## Fresh seeds

About 3,500 days ran with seeds from 20000 on, and three failed.

| seed | what happened | cause | fix |
| --- | --- | --- | --- |
| 43389 | Queued requests expired early, when a slow clock was put right. | They were queued in the first millisecond after a power cut. Their stamp was then the outage's own, as if they had waited through it. | The shard's clock starts at least 1 ms past an outage. |
| 32480 | A removal never finished. | Two drains took effect after their undrains, just as a cut ended. With two active servers left, the one that was leaving could not be replaced. | The status now says what the removal waits for. The late drains are allowed, since their callers got no answer, so this seed can still fail. |
| 42268 | Queued requests expired early, in about one run in 12. | A clock was a minute slow. The leader then restarted and was elected again, so it assumed an outage, though another replica had stayed up. The excuse counts only ambushes of the whole site. | None. The docs now state this limit, and the seed can still fail. |

The replica that stayed up could have told the leader how long the gap was. But its reading is safe only if no later leader lost time, so it would need a term with it,
and a path through the consensus. That was not built for a fault which needs a wrong clock as well, and ends in a journaled refusal.

## Copies and checkpoints

These two were found by reading. Each has a test that fails without its fix.

| what happened | cause | fix |
| --- | --- | --- |
| A replica refused its leader's copy for as long as a former leader's took. | Raft ignores a copy from an earlier term, but the replica took it to its end. One that waited for its turn or for room also outlived its sender. | The replica gives a copy up when its term passes or its stream falls idle, and a leader does not wait for its own earlier one. |
| A sound store failed as damaged. | Pebble may merge a table before it publishes the table's keys. A reader then finds neither the old nor the new head. | Readers keep the old database during every checkpoint. |

The first fix alone made things worse. A leader that was still writing the checkpoint for a dropped copy offered no other, so the replica forced a new term
about twice a second. The second fault needs one goroutine to stall for a whole merge, and was seen only with a pause of 400 ms planted in Pebble, on 800,000 subjects.

## Can it fail?

Each bug was planted in a scratch copy, and given seeds 1 to 64. The first column is from before ambushes. The second is from the simulation and
checker as they ended, where it was measured.

| planted bug | days that failed | later |
| --- | --- | --- |
| The shard forgets request ids | 35 | |
| The log is trimmed past what the store has flushed | 12 | |
| A forgetful follower never raises the term | 9 | |
| An action with an unknown outcome is sent again | 4 | |
| A restarted replica has no floor | 3 | |
| A fenced epoch may write | 1 | 8 |
| Reads skip the quorum | 1 | 2 |
| Replicas acknowledge before the flush | 1 | 1 |
| The leader's sweep wakes no one | 1 | 0 |
| A leader counts acknowledgements before its own flush | 0 | |

So the four seeds of the ordinary tests prove little, and even 400 may miss a bug that needs a power cut within one flush. The last bug needs
that and a lost disk as well, and `internal/raft/multiraft` has a scripted test for it.

## Days that hung

Fake time stands still while a goroutine spins or waits for a plain lock. Sweeps of the new store met four such hangs, and none lost a step.

| Cause | How often | Change |
| --- | --- | --- |
| Pebble retried a damaged table's statistics with no pause | 1 day in 60 | They are off. On a real server this took a core. |
| Pebble retried that table's compaction in the same way | Once in 1,800 | A failed store pauses before it refuses to open a file. |
| A reader waited for a lock that an import held across a stalled disk | 1 day in 90, and once in 5,000 for a second lock | Those locks now wait on a condition. |
| Pebble's disk in memory takes its clone lock twice in `Link` | Once in 10,000 | `fault.Clonable` keeps clones away from that call. A model later read that the rigs of sites, tractors and stores had the same race, and they now use it too. |
