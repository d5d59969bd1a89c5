# An independent check

## Problem

The simulator, its checker and the unit tests were written beside the system, so they can share its mistakes. `test/blackbox` was written
from the README, the docs and the public protos alone. The implementation was read only to explain a failure.
[Promises](../docs/reference/promises.md) lists its rules.

## Runs

Each run is a site of three and a site of five, side by side, on a shared 32-core machine with a load average of 15 to 130. In 150 s each site
gets 22,000 to 31,000 requests, 3,200 to 4,500 crane calls and about 200 faults and moves. The two sites' processes use 2.4 to 3.3 cores.

| seed | length | found |
| --- | --- | --- |
| 1 | 60 s | Faults 1, 2 and 3 |
| 1 | 150 s | The first gap in the docs |
| 2 | 150 s | The second gap, which led to faults 4 and 5 |
| 3 | 150 s | A disturbed run, below |
| 4 to 7, 11 to 13 | 150 s | Nothing |

No run lost a saved step, ran a request or an action twice, or gave a stale read.

## Faults in the system

Each has a test that fails without its fix.

1. **Every `SIGTERM` of a server ended in exit code 130.** The orderly stop closed the API's listener, and `Close` reported closing it again.
   The simulated listener allows that. `TestAnOrderlyStopIsNoError`.
2. **One commitment in doubt kept a drain from ending.** It counted as an action under way, so the server was never safe to stop, and
   `SIGTERM` took its whole minute. `TestOnlyAnOpenReleaseKeepsItsRunFromStopping`.
3. **A reader on board got a successor's entries in the places of provisional ones, with no withdrawal.** Its query overtook the verdict on the
   tractor's backlog, and the withdrawal came a page late. `TestProvisionalEntriesAreWithdrawnBeforeOthersTakeTheirPlaces`.
4. **A retry of a saved request could be refused for good.** If a request runs on board while a copy waits in the inbox, the copy leaves by a
   `wrong_state` entry. A retry that joined that step got its refusal. `TestARetryGetsTheFirstResultWhileACopyLeavesTheInbox`.
5. **A tractor with a new disk learned that refusal as the request's result,** since recent ids come newest first and the first to be added
   stood. `TestARequestThatRanOnBoardDoesNotRunAgainFromTheInboxAshore`.

The runs showed only the second entry behind faults 4 and 5. The wrong answers were found by reading the code that writes it.

## Gaps in the docs

Twice a rule forbade something that the system does on purpose and the docs did not mention. Each rule gained that one exception, and
the docs now state it.

- A commitment in doubt is cancelled if its run then reports that it never started it. Nobody asked for that, and it is not tried again.
- The entry that clears a copy from the inbox names the request's id a second time. It runs nothing.

## The disturbed run

With seed 3, two tractors exited with code 0 within 3 ms of each other, while both were frozen. A frozen process can do that only on another's
signals, and the shell that had started the test ended in that second. One of them was never started again, so its queued requests stayed
unhandled, as the rules reported. Each process now has a group of its own.

## The README

On a clean clone, the demo, `go test ./...` and each `curl` and `grpcurl` command did what the README says. `tessel dev` ran on other ports.

## The wider check

The first version had no timers, messages, workers, TLS, second site, Go client, feed, backup or cuts between servers. The second had all of
them, and 58 rules in place of 39. Again the implementation was read only to explain a fault that was already recorded.

Each run is two sites of three beside a site of five, on 5 to 11 shared cores unless it says otherwise, and on that moment's main. In 150 s each
cluster gets 13,000 to 27,000 requests and 180 to 320 faults and moves. A restore has been part of every run from seed 3 on.

| seed | how | found |
| --- | --- | --- |
| 1, 2, 8, 11 | 150 s | Nothing |
| 3, 6 | 30 s, 40 s | Nothing |
| 4 | 150 s, three times | Fault 6, and three mistakes in the check |
| 5 | 100 s, `-ballast 1000` | One of those mistakes |
| 7 | 150 s, `-ballast 300`, twice | Fault 6 by its new rule; nothing after the fix |
| 10 | 150 s, `-ballast 1000` | Nothing |
| 9 | 2 shared cores, twice | A costly proxy, and then fault 8 |
| 1, 9 | 2 shared cores, the clusters in turn for 90 s | Nothing |
| 1 | The same, for 70 s | Fault 9 |
| 4, 5 | As before, with the check mended | Nothing |

No run lost a saved step, repeated a request, action, message or timer, or gave a stale read or a gap in a feed. The mode for separate machines
was rehearsed on loopback, with kills for power cuts and no partitions: 208 s, about 50,000 requests, and no rule broken.

### Faults in the system

6. **A follower on a docked tractor that was offline got empty pages in a busy loop,** 67,765 on one stream. The spool answered at once, and
   the gateway asked again. No rule objected: it showed as a run with 165,000 reads where others had 26,000. There is now a rule, which failed
   on both clusters before the fix and passes since.
7. **A restored site could cancel a commitment whose action had run.** Of two claims that waited for one key, it cancelled the loser, whichever
   the earlier site had let run. This was found in the docs, which said so, and not in a run. The loser is now in doubt.
8. **Starved of CPU, sites with TLS stayed down after the cause had gone.** On two cores that other work also used, both saved nothing from 65 s to
   220 s, though the load and the cuts ended at 152 s. No answer was wrong. The likely cause is that a silent peer is redialled at a fixed gap,
   however many handshakes with it are under way: an earlier run counted 200 to 800 dials a second. The check's own proxies shared those cores,
   and that was not separated out. Running the clusters in turn only hid it. Slow handshakes are [now paced](peer-links.md#handshakes-that-kept-a-site-down).
9. **After a restore, a tractor dropped requests that were queued in the backup.** It had run ten of them in the history that was lost. In the restored
   site each left the inbox as `wrong_state`, "answered at" a position that the journal had not reached, and so never ran. The tractor's memory of
   ids outlived the restore. An answer from an epoch before the restore now clears nothing from the inbox, and the rule for queued requests objects to such an entry.
   An earlier failure of that rule had been put down to expiry, and teaching the check to match such entries hid this fault for a time.
   The same reading found another: the tractor fetched only the ids past its own last position, which a restored journal uses again. So a request that a server had run could run again on board.
   A retry on board still got its result from the lost history, until [the tractor stopped vouching for that](tractor-ids.md#after-a-restore).

### Mistakes in the check

- A cut must know who dialled, and every peer dials the same address. Reading `/proc/net/tcp` for each connection took 80 ms and stopped all
  traffic. Asking for the one socket was quick, but listing every process's files for it still starved two cores. Lookups now share one listing.
- A proxy that accepted connections for a dead server hid the refusal by which peers tell a crash from a silence. It now closes with its server.
- The first rules for a restored site forgot that a backup holds rejected steps, and that a rejected request may have been sent again. Both
  gave false alarms, in seeds 4 and 5.
- One forgery changed nothing when the first settlement happened to be a ruling.

### Where the promises are narrower than the requirements

| Required | What holds |
| --- | --- |
| A request is queued or refused, never silently dropped. | It may also end as unknown. The sender of a message is not told of its refusal. |
| No commitment vanishes. | One that is still provisional goes with its tractor's disk, and is then in no list. A restore or `server abandon` loses saved ones. |
| An action runs at most once for each key. | Not for a key that was first claimed after a restored backup, or after `server abandon`. A chosen key is claimed in one site only. |
| An acknowledged event is saved. | Until a restore or `server abandon`, each of which an operator must ask for. |
| A fenced epoch's writes are never merged. | Its entries never are. What they report of a released action counts as evidence. |
| A reader never sees an older prefix. | An offline tractor may give an older head to a reader that asks for provisional entries or gives a hash. After a restore, a reader without a hash can be led into the new history. |

## On separate machines

Five virtual machines of 2 cores ran a site of five, a site of three, two workers and two tractors, all with TLS. A sixth, of 4 cores, ran the check, its crane and a third tractor.
The load lasted 540 s, with `-ballast 300`. The clocks were measured within 80 ms of each other, and 500 ms was declared.

Both runs had the same plan of faults, and every step of it took place:

- Power cuts that dropped unflushed writes: five on all five machines at once, two of them with slow disks, and eight on single machines.
- Nine partitions: of one machine, of two, one way, of one link, and of the check's own machine.
- A paused machine, a frozen tractor, a kill, and 26 s of a network that lost, reordered and repeated packets.
- One machine went back to a disk that was two minutes old, and two came back with empty disks.

| seed | commit | requests | reads | crane calls | the check's own moves, drains and takeovers | found |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | fcfacce | 110,514 | 167,248 | 18,316 | 390 | Nothing |
| 2 | da4d3b4 | 111,342 | 174,222 | 18,495 | 389 | Nothing |

Each applied 54 rules. No process panicked or ended by itself. Neither took a backup or replaced a machine.

## After slips and a day's ids

The store had gained [slips](../docs/internals/storage-format.md#slips), and a tractor [a day's ids](tractor-ids.md). The check changed in three ways:

- After the restore it sends each tractor its oldest and newest requests again. The existing rules passed a build from before the fix (572fe10), which gave
  its lost results as `PROVISIONAL`. A new rule objects to 30 answers of that build. There are now 60 rules.
- Callers on board go back to any earlier request. They had gone back only 256.
- The ballast has 30,000 subjects. With 200, a shard filed its slips only after 32 checkpoints, which no run reached. With `cache_mib` at 16 it now files them at about every second one.

One of four short runs on 572fe10 broke *a verdict of rejected is true*, by a mistake in the rule. A tractor refuses as `moving` a caller whose step is rejected before it has been answered,
and the rule had taken that for an attempt with no step. Another run met the same refusal and a real fault with it, and both were mended (75508da, f7f41d4).
Nine runs on one machine then passed, with seeds 1 (twice) and 21 to 27.

### Would the power cuts catch a missing flush?

They do. Two throwaway builds of 0a5ee9b each lacked one flush. Both ran once, on the machines below.

| the build skips | load | faults | rules broken |
| --- | --- | --- | --- |
| The flush of each batch of the Raft log | 60 s | Three power cuts of all five machines | 17 of 49. Among them, 12,941 answers of `SAVED` did not match the journal, and 13 crane calls repeated a key. |
| The flush of each step in a tractor's spool | 55 s | Two power cuts of a tractor that was cut off | 1 of 54: 178 provisional answers named a step that was neither saved nor listed as rejected. |

After the first, `tessel status` said that all was well: when every disk forgets, no server can tell.

### The last runs on separate machines

These ran 4faabc7. Five virtual machines of 4 cores held the same processes as before, with TLS, and the site of five had `cache_mib` at 16. The check's machine had 8 cores.
The clocks were measured within 13 ms of each other before any machine was replaced, and 500 ms was declared. Every step of both plans took place.

| | seed 1 | seed 2 |
| --- | --- | --- |
| Load | 580 s, `-ballast 1200` | 590 s, `-ballast 1500` |
| Requests | 131,677 | 126,456 |
| Reads | 208,091 | 196,837 |
| Crane calls | 22,056 | 21,079 |
| The check's own moves, drains and takeovers | 437 | 428 |
| Power cuts of all five machines | 7 | 11 |
| Power cuts of one | 7 | 9 |
| Partitions | 6 | 6 |
| Pauses | 2 machines and a tractor | 2 machines |
| Slow disks | 6 s | 76 s |
| A network that lost, reordered and repeated packets | 18 s | |
| A machine that went back to disks about two minutes old | Two servers | A server and a tractor |
| Machines destroyed, and replaced by new ones | 2 | 1 |
| Copies of shards that were completed | 18 | 11 |
| Editions of slips seen, each begun by a filing, a copy or a new shard | At least 99 | 185 |
| Rules applied | 54 | 54 |
| Rules broken | 0 | 0 |

No process panicked, logged an error or ended by itself. Servers warned 191 and 144 times that they could not take a copy. In the first run nearly all said that the group was not ready,
once for 25 s, and a copy then arrived. The code says that while another copy is under way, among other cases; which one applied was not looked into.

This mode takes no backup, so the six rules for a restored site did not apply. For those, each of the six machines also ran the one-machine check on that commit, with seeds 31 to 36,
the even ones with `-ballast 300`. Each applied all 60 rules, broke none, and noticed every forgery.

What these runs did not reach:

- A tractor had 9,000 to 11,000 ids, which still fit in its memory. Only one, with a new disk, ended with any in a file. Ids that have left the memory rested on the tests in `edge` and `seen`, until [a check of their own](tractor-check.md) found faults there.
- A restore met no real power cut, and no clock was skewed.
- The ballast's own journals are not judged. They only put the recorded subjects through checkpoints, filings and copies.

## After the fixes to links, copies and tractors

About 25 faults were fixed after 4faabc7. The check itself did not change. Four runs on 5dd31ac shared one 32-core machine, at a load average of about 60.
Each had 150 s of load and then a restore. The counts are of both clusters, before the restore.

| seed | ballast | requests | reads | crane calls | faults and moves | rules applied | rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 41 | 0 | 49,038 | 53,750 | 7,415 | 542 | 60 | 0 |
| 42 | 300 | 50,180 | 54,965 | 7,788 | 536 | 60 | 0 |
| 43 | 0 | 48,822 | 51,817 | 7,432 | 544 | 60 | 0 |
| 44 | 300 | 47,148 | 48,405 | 7,271 | 531 | 60 | 0 |

Every forgery was noticed, and no process panicked. Replicas completed 193 copies, and gave up seven because the term had passed.

One error was logged: with seed 43, a server restarted itself as a possible [second copy](twins.md). Two seconds earlier it had been given an old disk and then killed again,
while its site was cut off. That is the likely cause, and the restart cost no right answer.

### The same commit on separate machines

The fixes then met real power cuts, slow disks, a lossy network and replaced machines, in two runs of 5dd31ac. Five virtual machines of 4 cores held both clusters at once:
the site of five, and the two sites of three with the application and two workers. A sixth, of 8 cores, ran the checks and the cranes, and one of each cluster's three tractors.

Both clusters had TLS, `cache_mib` at 16, and 450 s of load with `-ballast 1200` each. A skew of 500 ms was declared. Every planned fault took place. The counts are of both clusters.

| | seed 51 | seed 52 |
| --- | --- | --- |
| Requests | 182,471 | 181,894 |
| Reads | 261,845 | 260,189 |
| Crane calls | 28,135 | 28,592 |
| The check's own moves, drains and takeovers | 643 | 638 |
| Power cuts of all five machines | 5 | 5 |
| Power cuts of one | 5 | 5 |
| Partitions | 6, two of them one way | 5, three of them one way |
| Pauses | 2 machines | 2 machines, and all five at once |
| Slow disks | 37 s | 22 s |
| A network that lost, reordered and repeated packets | 22 s | 45 s |
| A machine that went back to disks 76 s old | | Two servers |
| A machine destroyed, and replaced by a new one | Two servers and two tractors | Three servers |
| Copies of shards that were completed | 17 | 19 |
| Warnings that a server could not take a copy | 5 | 13 |
| Rules applied, to the site of five and to the two sites | 48 and 54 | 48 and 54 |
| Rules broken | 0 | 0 |

No process panicked, logged an error or ended by itself. A destroyed machine's logs were read up to about 20 s before its end.

Each warning about a copy came within 25 s of a new machine's start, and said that the term had passed or that the replica was closed. With seed 52 that machine lost power twice
while it took copies, and was then cut off one way. Its last copy ended 17 s after the cut did.

This mode takes no backup, so a restore has still met no real power cut. No clock was skewed on purpose.

## After batches, sealed history and the archive

The request path, the store, witnesses, standbys, waits for settlements, sealed history, the archive and backups had all been rebuilt since f748e4a. Their promises were compared with the
check's rules, from the docs alone. It gained 14 rules, each with its forgery:

| Promise | Rules |
| --- | --- |
| Settlements in receipts | Each is the journal's, there is one for each commitment, and a wait ends only with one or at its bound. Every later read must see it, by the older rule for reads. |
| Sealed and archived entries | They can be read, read the same, and verify. Two more feeds start from the beginning, one halfway through the load and one after it. |
| A restore's report | It keeps all from before the time that it gives, counts its entries and its loss, and is as new as a status had said. A stale backup is reported. |
| After a restore | A retry that gives its age does not run, and another site sends again what was forgotten. |
| Disks | A sound one is not called damaged. This rule came after fault 13. |

An archive can hide a loss of history, so only one of the two clusters has one, by the seed. It is taken away for moments, and at the end for 35 s. The site is restored from a copy of the archive
that was made among the faults. Restoring to a spare folder at that moment was ruled out, since the earlier site must have stopped by the restore.

### Faults in the system

Each has a test that fails without its fix.

10. **A tractor said `SAVED` of a step that was rejected,** if its caller waited for a settlement. The wait took any commitment that the shard listed as proof that its step was saved,
    and a rejected step's commitments are listed too. It broke three or four rules in all four clusters of the first two runs. `TestAWaitDoesNotCallARejectedStepSaved`.
11. **Servers made an archive's folder again when it went away during an upload,** and went on uploading there. The check found a folder where it meant to put its own back.
    A short window remains, when an upload needs a new subfolder. A mount point exists with nothing mounted, so the docs now say to name a folder inside it.
    `TestAFolderThatGoesAwayDuringACallIsNotMadeAgainAndLosesNothing`.
12. **A journal that was spread over many archived segments could not be read with the default page.** A page took up to 10,000 entries, one request to the store after another, and each retry began again.
    On separate machines, with SeaweedFS and 4,891 small segments, one page took 4.8 s, and the check never got its endings. A folder on one machine was too quick to show it.
    Segments of the usual size would do the same to a quiet subject, which has an entry or two in each. A page now ends 500 ms after its first sealed entry.
    The first test for this passed without the fix, since entries past a subject's snapshot are never dropped. `TestAJournalThatIsSpreadOverDistantSegmentsComesInTimelyPages`.
13. **A server failed its sound store as damaged.** No rule objected, and the error was seen in a log, once, with seed 65. That run's files were gone before they were read, so the cause is inferred:
    a leader chooses a segment's end before its start, and a longer seal that is applied in between gives exactly that error. `TestASegmentThatASealHasOvertakenIsNoDamage`.

One mistake was the check's. It bounded a restore's count of its loss by journals that had been read earlier, and with seed 62 the count was 5 higher. It now reads them again after it has taken the cut,
which has since shown a settled site beginning an epoch in that gap.

### Runs

On one machine of 8 cores, each run had 150 s of load and then a restore. The counts are of both clusters, before the restore, and leave out the ballast.

| seed | ballast | with the fixes for | requests | faults and moves | found |
| --- | --- | --- | --- | --- | --- |
| 61, 62, 63 | 0, 0, 300 | | | | Fault 10 twice, and fault 11 |
| 61 | 0 | 10 and 11 | 46,139 | 645 | Nothing |
| 62 | 0 | | 41,660 | 644 | The check's mistake |
| 63 | 300 | | 36,029 | 602 | Nothing |
| 62 | 0 | 10 to 12 | 42,722 | 641 | Nothing |
| 64 | 300 | | 36,270 | 607 | Nothing |
| 65 | 1,000 | | 29,317 | 567 | Fault 13 |
| 66, 67 | 0 | | 44,079, 43,764 | 620, 658 | Nothing |
| 68 | 1,000 | | 31,543 | 567 | A server restarted as a possible second copy, 3 s after an empty disk and a kill |
| 65, 69, 70 | 1,000 | 10 to 13 | 29,964, 34,349, 26,911 | 573, 593, 549 | Nothing |

On separate machines, five of 4 cores held both clusters with TLS, and a sixth held the checks and SeaweedFS, which was the archive of one site of three. Both runs had seed 71 and `-ballast 200`.

| | before the fixes | after them |
| --- | --- | --- |
| Load | 330 s | 300 s |
| Power cuts of all five machines, and of one | 3 and 2 | 5 and 4 |
| Partitions | | 4, one of them one way |
| Slow disks, a lossy network, a paused machine | Slow disks, briefly | 26 s, 15 s, 4 s |
| Servers with an old disk, and with an empty one | 2 and 2 | 3 and 3 |
| The site of five | 73,933 requests, 14,808 commitments, no rule broken | 58,294 requests, 11,523 commitments, no rule broken |
| The two sites of three | Fault 12, so nothing was judged | 55,820 requests, 11,872 commitments, no rule broken |

### A restore under power cuts

The first run's sites were then wiped and restored, the five from a file of 296 MB and the other from its continuous backup. The founder lost power during each restore, and refused to start until it had been run again.
It lost power again within half a minute of the end of each, and all five machines did some 3 s after their first start, while history was still being copied. Both sites became well. Twenty journals that had been exported before, with 31,000 entries, matched.
This was done by a script, outside the check, and only those journals were compared.

### Tests that were changed meanwhile

All 85 changed or deleted files of tests and judges were compared with f748e4a, those of benchmarks only by the lines that they lost. Most follow a new signature or format number. These needed thought:

| Test | Change | Verdict |
| --- | --- | --- |
| `TestAForgetfulMajorityLosesNothing` | It waited 150 ms before its kills, for witnesses to let go. | That left the moment after a save untested. It now runs both ways. |
| `TestTheLossOfBothCopiesOfTheLastStepIsMendedOrReported` | It passed on any error. | It now requires the report. |
| `TestAnArchiveThatIsSlowFailsGoesDownAndLosesObjects` | It no longer required a read of a lost segment to fail. | It now requires that of the feed. |
| `TestABacklogTakesTheRoomThatCallersLeave` | A backlog with no room takes 24 s, where it took 12. | Looser, on purpose: the least rate now grows more slowly. It was left. |
| The seeded days' `awaitRepair` | It also waits for the history that a stand-in fetches at once. | It matches today's promise, which is narrower: until then that history has two copies. |
| The seeded days' `look` | It watches the replicas for 2.5 s more. | As strict, since a follower still has 1 s to catch up. |

No run here skewed a clock, damaged a disk or an archive's object, added or removed a server, or used segments of the usual size.

## On the regrouped code

No rule was broken on ab660d6. The runs on one machine also passed their restore, and noticed all 86 forgeries.

| Run | Steps | Commitments | Faults and moves |
| --- | --- | --- | --- |
| One machine, seed 91 | 68,138 | 8,924 | 627 |
| Seed 92, ballast 300 | 53,311 | 6,872 | 585 |
| Seed 93, ballast 1,000 | 49,781 | 6,531 | 573 |
| Separate machines with TLS and an S3 archive, seed 94 | 160,458 | 20,416 | 566, and seven power cuts, three partitions, and old and empty disks |

Three things that cost only time are open:

- In seed 92, with the archive away, a moved subject could not load for 7 s. The likely cause, not reproduced, is that a load checks its standby's position in a dropped segment, and fails where it could use the snapshot.
- In three runs a server restarted as a possible second copy. The one that was traced followed an empty disk and a kill.
- With default segments in SeaweedFS, the closing reads and lookups took 11 minutes, against under one with no archive.
