# Work left undone

Three of 12,000 fresh seeded days left work undone, and one test of stops met a pinned subject that ran nowhere. The causes of the days were read from their logs.

## A pin to the subject's own holder

The shard sends one wake when a subject falls vacant with a pin, and the sweep repeats wakes only for subjects with work pending. A host that lost a subject forgot every wake
that it had been given. So if the wake came before the news of the loss, the subject stayed vacant until its next request, and a stop or a drain then ended its pin.

We had suspected only a hand-over whose result comes late. Reading found two more ways, and all three failed a new test every time. In a takeover the wake itself is what
tells the holder of its loss. And a load that began before the pin can answer a wake that came after it.

| Option | Verdict |
| --- | --- |
| Send a request in the test's set-up | It had been done, and hid the fault. Taken out. |
| A host wakes itself after a hand-over to itself | Covers one way of three. Not built. |
| Keep every unanswered wake | A wake for the inbox would let a draining host take back what it had just given up. Not built. |
| Keep an unanswered wake, and begin only if the next load shows a pin to this host | Chosen. It costs one load, and only when a wake and a loss cross. |

A wake that is lost on its way, or with its leader, is still not repeated for a pinned subject with no work.

## Seed 5052191: a sound subject was set aside

Its hosts were killed four times while a [trial](deadly-handlers.md) stood. The third and fourth deaths came 270 and 371 ms after the host had found the shard steady,
though the network took 0.3 ms. In the third, two servers logged stalled flushes in that time. The check for steadiness was a read, which needs no disk, and it allowed a second.
But a note stands for as long as two writes take, and counts even if its host never heard that it was saved.

The check is now a write, which must be saved within 100 ms. Each miss doubles that, up to a second, or a site that is always slow would never run the subject again.
In the new test, eight hosts get quick reads and writes of 300 ms, and each dies if it saves a note. They set the subject aside before, and now count one death.
This makes such a day rarer, and cannot rule it out: nothing tells a death just before the handler from one inside it.

The drains that the verdict called unfinished were not the failure. The first was called off after 336 ms.

## Seeds 5049077 and 5056179: the judge

In both, a queued request expired early across a restart, and most of the site's clocks had been wrong by the same amount. The promises exclude that, and the judge meant to excuse it.

- In 5056179 all three clocks were two days slow when the request was sent, and two servers then restarted. The judge knew only of planned kills, and of ambushes of a whole site.
  These were an orderly restart and a damaged disk.
- In 5049077 two clocks were a minute slow, which a server's log shows had moved the site's time. They were put right 0.5 s before the request was sent, and the site lost power 0.3 s after.
  Each process asks for the others' clocks once a second, and the judge did not allow for that.

Asking again as soon as a clock jumps would shorten that second to a round trip, and not remove it. It was not built.

The judge now takes the times at which servers really started, and counts a wrong clock for a second longer. It no longer takes a tractor's kill, or a server that merely stayed down, for a restart.

## Runs

| Seed | Failed before | Failed after |
| --- | --- | --- |
| 5049077 | 7 of 8 | 0 of 6 |
| 5056179 | 13 of 17 | 0 of 6 |
| 5052191 | 0 of 9 | 0 of 6 |

So only its log and the new test speak for the cause of 5052191.

## Seed 6101276: a replica that had only lagged called an outage

One of 20,000 later days failed, with three requests that expired within a second of being sent. Two of three clocks were two days slow when they were stamped.
That counts only after an outage, and no server restarted while they waited. But the leader's disk stalled, and the next leader logged an outage all the same.

Print statements showed that its stopwatch was marked as behind. That mark is set when a batch from a new term, or a copy, shows a time over 2 s older than the replica expects.
The shard's clock may then have lost time, or the replica may only be late. This one had restarted and been frozen for 2.7 s, which is probably when it was marked.
Nothing but an outage or another replica's reading took the mark away, so it stood long after the replica had caught up. The new leader asked the others for the full 300 ms, and got no reading that it could use.

| Option | Verdict |
| --- | --- |
| Excuse it in the judge, since most clocks were wrong | Every replica stayed up, so no wall clock should have counted. Not done. |
| Clear the mark at any later batch | That batch may be late too, and a real gap would go uncounted. Not built. |
| Keep the reading that was expected, and clear the mark when the readings catch up with it | Chosen. It changes no reading, and so no lease. |

The expected reading first ran on at 98%, like the stopwatch, so a real loss that no leader logged was forgotten after 50 times its length, and a queued request could run that much late.
It now runs on at 101% from when the mark is set, and only a jump catches up with it (`replica.TestAStopwatchNeverForgetsTimeThatWasReallyLost`; no run of a site has shown the fault).
A replica that takes minutes to catch up may keep a needless mark, which only makes it ask the others, or the wall clock, when it comes to lead.

The seed failed 7 runs of 8 before, and 0 of 8 after. The judge was not changed.

## The last sweep

Three of 20,075 fresh days failed on 98e351f. The first two are fixed, and the third is open. In 7156319 and 7147094 the checker found no saved step lost or repeated, and no false answer. 7157271 ended before the checker ran.

**7156319: a busy tractor stayed on a dead link.** This is the product's fault, and the worst of the three. It failed 13 runs of 29.
The tractor's server was removed and stopped without closing the link. `uplink`'s `link.tick` allows 150 ms more of silence for each 8 KiB sent since the server last spoke, with no cap.
So a tractor that sends over 55 KB a second puts its own deadline off for as long as it goes on. Print statements showed 2.26 MB unanswered, and 42 s of waiting, though it had a spare link.
In the failed day its lease lapsed, its callers were told `unknown` and gave up on 128 steps, and the site rejected its provisional steps.
It was back only after the simulated operator had stopped asking to return its subject. The allowance is now capped at one piece, since a live server speaks while a frame trickles in. The seed then passed 32 runs of 32.

**7157271: one damage was counted twice.** This is the product's fault, and it failed 6 runs of 6. The disk was damaged three times, which a server should survive.
It was killed in `Folder.putAside`, after making the `damaged-` folder and before moving the store into it. The next try made another folder, and the fourth stopped the server.
A listing showed `control-state`, `site-map`, `store` and one empty folder. The moment of the kill is inferred from that and the log. `Folder.Aside` now skips empty folders, and the seed passed 32 runs of 32.

**7147094: a sound subject was set aside,** as in 5052191. It failed 0 runs of 4, so only its log speaks. Its hosts were killed 38, 32 and 18 ms after they began three trials, and an earlier death had been counted.
We infer that the trial's own log line set off the last two ambushes: each names that host, and each delay is one that an ambush draws. The queued request and a message stayed in the inbox, and new requests were refused as `subject_stopped`.
It is the product's known limit, which the simulator aims at. The day should bring such a subject back as an operator would, once it has checked that four kills hit its trials, and then demand the work.
The product could make it rarer by not counting a death that other servers shared, as the one at 38 ms was.

## A replica that had just moved away

Three days in about 20,000 (8462700, 9722455, 9932949) ended with a replica that had none of a journal. In 9722455 the log shows why: the site was healthy, a restarted server then counted as steady,
and a shard moved to it between the last status and the stop. Its old holder had rightly erased it. The judge was wrong, since it watched the replicas for 1 s and a move can begin after 2 s.
It now watches them for 3.5 s. A follower still has only 1 s to catch up with what was described.
