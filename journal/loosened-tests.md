# Tests that had been loosened

When a fault test fails, the system is fixed. A test that is wrong is replaced by one as strict. A model that wrote none of these changes compared each with what it replaced, and ran the strict form where there was one.

## Changes from before 72dbc1e

| Change | Verdict | Now |
| --- | --- | --- |
| A backlog with no room takes 24 s, where it took 12. | Looser. The least rate was [lowered for callers' sake](callers-first.md#the-least-rate-was-too-high), and the test followed. | [Fixed](bugs/idle-shards-kept-their-share-of-the-least-rate.md) for a backlog in a few shards. |
| A server that loses packets may be fenced. | Looser. The old assertion failed 8 runs of 12 on three servers, and 1 of 12 on five. A packet that waits for TCP's timeout makes the server a suspect before it is found slow. | A known issue, `node.TestAServerThatLosesPacketsLeavesByPlannedMoves`. |
| The seeded days excuse an early expiry after two wrong clocks and any restart. | Looser than the manual, which counts wall clocks only after all of a shard's replicas were off. | Two servers must have restarted. With no excuse, seed 5049077 fails, on a power cut that nothing can time. |
| They excuse a timer that is up to a second early. | Looser. | [Undone](bugs/timers-early-by-a-round-trip.md). |
| They excuse a save that follows a lookup's `not_found`, if the entry's time is early enough. | Looser, and it covers a wrong answer. | [Fixed](bugs/a-lookup-denied-a-silent-hosts-request.md), and the excuse is gone. |
| They wait for a stand-in's history before they take two more disks. | Looser, and left. Without the wait they can take both copies of a segment while the status says that it has only two, which no system survives. | The wait goes by the status, so a status that is wrong still fails the day. CI's 49 such days also passed without it. |
| Two tests of restores use a new client. | Looser. | The old client has a test that is [expected to fail](bugs/a-dead-link-across-a-restore.md). |
| The test of a failover beside a server that has just started cuts the leader off before killing it. | Looser, since no entry was then on its way. | The cut is gone. The test passed 240 runs of 240 without it. |
| The upgrade tests skip in a shallow clone. | Looser. | They fail, and CI fetches the history. |
| The black-box check does not watch `pinned_to`. | The first rule was wrong, since a pin may end with its host. The second would have missed a pin that was dropped. | The pin must stay for as long as the same run holds the subject. |
| It takes a tractor's `moving` for an attempt whose step may have been rejected. | Looser than it need be: any such refusal excused a false `REJECTED`. | A step of that request must be listed as rejected, unless the tractor lost its disk. |
| It passes over the commitments of rejected steps. | As strict. They must still be listed as cancelled, and never start. The exception is a step that only a restored site rejects, which went with the lost history. | |

## Changes since

Every line that a test or judge lost was read. Most follow a signature or a format's number, or ask for more. These needed thought.

| Test | Change | Verdict |
| --- | --- | --- |
| The shard's model | It allows a [proved hand-back](bugs/model-forbade-a-proved-hand-back.md). | Looser than the shard, since it compared only runs. It now compares releases. |
| `TestSnapshotsComeByBytesAndCostNoMoreThanTheJournal` | It waits for each step. | Looser, since no steps overlapped. `TestSnapshotsOfStepsThatDoNotWaitCostNoMoreThanTheJournal` has the old load. |
| `TestATractorWorksOfflineThoughItsSubjectsOldEntriesCannotBeRead` | It waited a second before going offline. | Looser. The wait is gone, and it passed 140 runs of 140. |
| `World.Drain` | It finishes a cancel that a claim waits for. | As strict. Every queue must still empty. |
| `TestACopyForAGroupThatSavesKeepsToTheRateUnderANewLeader` | It holds the first copy back. | As strict. It is about the new leader's copy, and has the same limit. |
| `TestABackupToTheArchiveAddsTheSegmentsThatItLost` | The backup names its gap, and succeeds. | As strict. A caller that cannot be told must still be refused. |
| `TestCallersShutOutNeitherEachOtherNorMessages` | A third caller finds room. | Stricter, with the same share and total. |
| The tests of restores, and the black-box check | What ran under a chosen key needs a ruling. | As strict. The old answer [could be false](bugs/check-fulfilled-a-rival.md). |
| `TestAQueuedRequestExpiresAfterItsTimeAndNoSooner`, `TestUnfinishedBodiesAreBoundedInAll` | Each expects another code. | As strict, since each names one. |
| `TestAHungHandlerIsNamedAndThenLeftBehind`, `TestARetryOfAParkedRequestDoesNotRunItsHandler` | A hung item has one more try. | As strict. The counts are exact, and the longer wait follows the last assertion. |
| The known issues of a dead crane and of a restore's unread segments | Each has a harder case. | As strict. Each old case is a test that passes. |
| The shard's tables in memory | They allow a scan within the requests' table. | As strict. The store's model now checks such scans. |
| `TestSitesThatDisagreeOnAKeyHomeRunNoKeyOutsideIt` | Once the sites agree, the charge waits for the import. | Stricter about repeats. It asks for no charge before the import, and still for exactly one after. That the key runs with no operator was [given up on purpose](bugs/a-key-ran-again-at-its-new-home.md). |
| `TestClaimsLeaveAtOnceUntilTheyMustWaitAndThenTogether` | One small batch is under way, and not two. Large ones do not wait. | As exact about the new rule and both limits, but it lost the single claim that a full batch leaves over. `TestAClaimThatDidNotFitInABatchLeavesWithTheLastAnswer` has that. |
| `TestAQueueIsForgottenOnlyIfItsOneClaimWasGranted` | Three claims share a batch. | The assertions are the same. Slightly looser, since the batch's verdicts read the same backwards. They no longer do. |
| `TestEveryRowIsFoundThroughMergesWithAnyRoomForFilters` | It asks through the sieve. | As strict. Its two readings do what the two old methods did, and the keys, the assertions and the 99% are the same. |

## Changes up to version 5

| Test | Change | Verdict |
| --- | --- | --- |
| Those of a slow server's actions, and of overdue handlers at a tractor's stop | They raised `MinCalls`. | Looser. Each now runs with the default too. Calls that had not started must then be done once, with no doubt. |
| `TestASoleSurvivorThatRestartsGoesOnOnlyOnAnOperatorsWord` | It waits for a second abandonment. | As strict. The old demand [could lose steps](bugs/a-halted-history-lived-on-in-removed-servers.md), and every step must still be there. |
| `TestActionsAreBoundedAndTheRestWaitUnreleased` | It waits two minutes for 1,024 calls, and not a second. | As strict about the bound, since the counts are exact. It no longer asks for them at once, which was given up on purpose. |
| *A wait ends only with a settlement or at its bound* | It excuses the callers of a process under `SIGTERM`. | As strict. Only calls through that process, and during its stop, are excused. They had got no receipt to judge. |
| `TestAServerThatIsCutOffInALullIsReplacedAsSoon` | The caller is ready before the cut. | Stricter. The old one slept 200 ms after the cut, and so timed 2 ms and no failover. `TestANewCallerIsNotHeldUpByAServerThatWasCutOffInALull` now times a cold caller: 32 to 40 ms in 60 runs. |
| `TestRandomDaysGoAlikeInTheRigAndOnATractor` | It has 48 seeds, and not 300. | Looser. The others showed [a fault of the rig](bugs/tesseltest-started-no-lift-after-an-unheard-takeover.md), which now has cases of its own. |

## Changes after cf7c3b20

A model that wrote none of them checked these, by reading unless a run is named. No test was removed, and no budget of cost rose.

| Test | Change | Verdict |
| --- | --- | --- |
| Days with expiry | They allow for a leader that dated a seal while its clocks were frozen. | Looser than it need be. It took the sum of all pauses, of tractors too, which left no least age on 14 of CI's 77 such days. It now takes the longest freeze of servers, which leaves none on 3. |
| The same | The continuous backup may have fewer entries than were described. | Looser: any backup that was late enough passed, whatever it held. It may now lack only as many as have expired. |
| The same | A listing may lack a settled commitment whose opening has expired. | As strict. The excuse goes by position, and its outcome is still judged from the journal. |
| The same | A key's listing that says that some have expired may lack any of them. | Looser on those days, and left. A key that is booked twice, or left waiting, still fails. |
| `TestStatesSurviveExpiryUnderLoadAndFaults` | It has two seeds under the race detector, and not eight. | Looser for data races alone, and left for its cost. `-tags long` still runs all eight, with the same assertions. |
| The checker of timers (seed 7009) | A later answer's timer may be early after two wrong clocks, counted from its question. | Wider, for those timers alone, and sound: the time is the question's. One wrong clock excuses nothing. |
| The checker of commitments | One that is overdue may be cancelled unasked. | As strict. It is only on days with stops, whose overdue handler does cancel. |
| The archiver's `awaitLevelling` | It first sleeps 2 s. | As strict. The time is fake, the condition is the same, and one caller gained an assertion. |
| `TestStalledReadersTakeNoMoreMemoryThanIsCounted` | 500 readers of small receipts, and not 250. | As strict. Both bounds are the same, and the lower one shows that the limit is reached. |
| The tests of stops on tractors | One was split in two, so that no site has a second tractor. | It hid [a bug](bugs/a-tractor-that-had-just-linked-was-called-offline.md), which now has a test that is expected to fail. |
| `TestAServerThatWentBackIsNoticedByOneThatHasRestarted` | It was expected to fail. It now passes if the server is told that nobody vouches for it. | Weaker alone, since the fix is of another sort. `multiraft.TestALeaderThatRejoinsKeepsOnlyWhatItCommitted` has the other half. Its twin with no restart is as it was. |
| `TestClaimsLeaveAtOnceUntilTheyMustWaitAndThenTogether` | It expects other batches. | As strict, since the sizes are exact. |
| `TestWhatAHandlerWritesToItsStateReachesNoSnapshot` | It takes 200 steps first, and not 100. | As strict about its case. A large state now gets its twin later, and writes before that are not tried. |
| The tests of jobs on real processes | `awaitSaying` asks again after a command fails. | Looser for a failure that passes, and left. The command must still succeed, with the same text. |
| The judge of the VDA 5050 fleet, and the console's tests | More sorts of job, an exact order, and an id that is found. | Stricter. |

## Changes after 7efae560

A model that wrote none of them read these. No limit of time or cost rose.

| Test | Change | Verdict |
| --- | --- | --- |
| The end of a simulated day | It does not wait for a doubt that has no lookup. | As strict. That wait only warned when it ran out. Each demand that follows is the same, and a doubt that has a lookup must still be settled. |
| Tests under the replay overlay, and days under the race detector | Pebble formats no stack for an iterator, and days have huge pages. | As strict. The detector sees the same accesses, and a leaked iterator is still reported, though not where it was opened. |
| `TestABackupHasKeyUsesOnlyOnceTheUpgradeIsFinished` | It is gone. | Its rule was [given up on purpose](bugs/a-restore-forgets-whose-keys-a-home-awaits.md). What the rule was for is now tried with the released program. |
| `TestAHomeWaitsAgainForAnImportThatAnAbandonmentMayHaveLost`, `TestAnOperatorSeesWhatWouldGoAndCanStopIt` | One more case, and one more assertion. | Stricter. The second also sleeps first, in fake time, so that there is a hold to clear. |
| `TestAHomeRestoredFromBeforeTheFinishWaitsForTheKeysOfOneThatIsGone` | The old home first completes an import. | The first form never charged the invoice, and failed. Every test that loses that home now demands the charge. |
| The stand-in servers of the client's tests | They tell an era. | As strict. No working server tells none, and one that does has two tests of its own. |
| `TestARestoredSiteSavesWithOneFounderMissing`, and the known issues that were fixed | The wait and `knownbug.Expect` are gone. | Stricter. |
| `TestAHostThatKeepsUpStandsByAtAnyRate` | It was new, and went from no replayed step to under 10 of 200. | Looser than its first form, and left. By the old rule's numbers, following would stop halfway through. |
| The rig of the vehicles' gateway, and that of expiry | More faults, and a build's number. | As strict. |

Two checks that are kept outside the repository were adapted to version 7.

| Check | Change | Verdict |
| --- | --- | --- |
| The scripts of earlier finds | They take the changelog's steps: founding, tokens, dates, addresses and windows. | As strict. The shared helper reads and changes no reply. |
| The same | Four take version 6 for the last release, and not version 4. | Weaker as tests of their first bugs, which needed that version. Two others keep version 4, and stop the site to upgrade it. |
| The same | Two forge a row on a build without the memtable's sum, one also damages the log's copy, and one deletes `origin`. | As strict. Each gets past a new guard, so that the old fault is still reached. |
| The same | One waits until a server has nearly all its files, and not its first. | As strict about the whole log, which is what the first file had shown. The old moment is an option. |
| The same | The command that runs them all tries a wrong one again, and goes by the last run. | Looser. It prints both verdicts, and a first one that is wrong must be explained. |
| The judge of the record | Undated retries and lost keys fail a run, where they were notes. | Stricter. |
| The same | It allows expired history, withdrawn cancels, `needs_date`, and repeats that an operator discards. | Wider, as the manual is. Each needs its period or its fault, and the first three have rules of their own. |
| The same | It passed over any warning with " late". | Looser, since that also matched a report with no saved release. It now names the warning of late subjects. |
| The same | A `WORKING` that waited for a tractor, and was not called pending, is only a note. | Looser. It is [a bug](bugs/a-report-that-still-waited-was-not-called-pending.md), which now has a test that is expected to fail. |

## Skips

The comparison with PostgreSQL skipped without `micromamba`, which CI needs only if SeaweedFS is missing. In CI it now fails. The other skips are for a flag, a system that is not Linux, a file system without direct writes, or a known issue.

A model that wrote neither read two later changes:

- `TestARestoredSiteSavesWithOneFounderMissing` is as strict for its purpose. Its new wait stepped round [a bug](bugs/a-request-as-a-restored-site-starts-ended-unknown.md), and went when that was fixed.
- `TestARestoredHomeRepeatsNoKeyThatIsImportedBeforeTheLossIsClosed` has one more assertion, and lost a case: an import without `--complete`, after restoring a backup from before the finish. Such a backup now tells of the old home, so `TestAHomeWhoseBackupCannotTellOfTheOldOneRepeatsNoKeyThatIsImported` has the case, with one from before that home began.
