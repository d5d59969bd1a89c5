# Other systems' faults, and the tests for them

Each row is a fault that a similar system has had. The reports were known from excerpts, so the wording is a summary. A test is given by
its package and its name without `Test`. Those of `node` run whole sites in memory.

| # | report | fault | test |
| --- | --- | --- | --- |
| 1 | [NATS #7564](https://github.com/nats-io/nats-server/issues/7564), [Jepsen](https://jepsen.io/analyses/nats-2.12.1) | A power cut took writes that had been acknowledged before their flush. | node `ASiteComesBackFromAPowerCut`; consensus `AcknowledgementNeedsTheLeadersFlushAndAFollowers` |
| 2 | [NATS #7567](https://github.com/nats-io/nats-server/issues/7567) | Pauses around one server's power cut split the replicas' histories. | node `APowerCutAmongPausesLeavesOneHistory` |
| 3 | [BookKeeper #2612](https://github.com/apache/bookkeeper/issues/2612), [NATS #2792](https://github.com/nats-io/nats-server/issues/2792) | A server with an erased disk was trusted to say that nothing had been written. | node `AForgetfulMajorityLosesNothing` |
| 4 | [BookKeeper #2614](https://github.com/apache/bookkeeper/issues/2614) | A fence that went missing let the old writer go on past the takeover. | node `TakeoversWhoseMessagesAreLostOrLateLoseNothing` |
| 5 | [NATS #7556](https://github.com/nats-io/nats-server/issues/7556), [#5382](https://github.com/nats-io/nats-server/issues/5382) | Damage or lack of room on one server led it to delete sound data. | node `AServerComesBackFromAnyDamage`, `DamageIsKeptUpToALimit`, `DamageToEveryCopyStopsTheShards`, `FullDisksRefuseWritesServeReadsAndRecover` |
| 6 | [NATS #7545](https://github.com/nats-io/nats-server/issues/7545) | Changing members during crashes and cuts dropped acknowledged writes. | node `ReplacingServersUnderKillsAndCutsLosesNothing` |
| 7 | [KurrentDB #1915](https://github.com/kurrent-io/KurrentDB/pull/1915) | A retry was told that it was written while only the leader had it. | node `ARetryIsNotToldSavedWhileTheFirstTryIsOnOneDisk` |
| 8 | [KurrentDB #1970](https://github.com/kurrent-io/KurrentDB/issues/1970), [#1173](https://github.com/kurrent-io/KurrentDB/issues/1173) | An id shared by two streams broke the check for repeats. | node `OneIDOnManySubjectsIsRememberedForEach` |
| 9 | [Akka #30604](https://github.com/akka/akka-core/issues/30604), [Orleans #9855](https://github.com/dotnet/orleans/issues/9855) | Two live instances of an entity both wrote. | test `WokenHostIsRefused` |
| 10 | [Dapr #9514](https://github.com/dapr/dapr/issues/9514), [Proto.Actor #799](https://github.com/asynkron/protoactor-go/issues/799) | An instance that had been moved went on working beside its successor. | node `ADrainDuringASlowCallRunsItOnce` |
| 11 | [Akka.NET #3414](https://github.com/akkadotnet/akka.net/issues/3414) | A second cluster used the first one's storage and ruined it. | node `ADiskFromAnotherClusterIsRefused`, `ASecondCopyOfARunningServerIsRefused`, `AnOriginalThatWasAwayDoesNotOutvoteWhatItsTwinSaved`, `TwinsThatEachReachPartOfTheSiteAreHarmless` |
| 12 | [etcd #15247](https://github.com/etcd-io/etcd/issues/15247) | A leader came out of a long flush and ended healthy clients' leases. | node `AStalledDiskCostsOnlyItsOwnServerItsWork` |
| 13 | [Akka #20744](https://github.com/akka/akka-core/issues/20744) | Too many entities loaded at once, and the overload fed itself. | node `AColdStartAndADrainOnSlowDisksSettle`; host `LoadsAreBoundedAndRequestsGoFirst` |
| 14 | [Dapr #7031](https://github.com/dapr/dapr/issues/7031), [#9591](https://github.com/dapr/dapr/pull/9591) | Each host that came or went held up calls to all the others. | node `HostsThatFlapOrFreezeHoldUpNoBystander` |
| 15 | [Restate #4839](https://github.com/restatedev/restate/issues/4839), [#4840](https://github.com/restatedev/restate/pull/4840) | A bad snapshot crashed replay, and one partition's trouble stopped a whole node. | host `RestoreUsesTheNewestSnapshotThatWorks`, `AnEventThatCannotBeAppliedStopsOnlyItsSubject`; store `ABadCopyChangesNothing` |
| 16 | [Restate #2808](https://github.com/restatedev/restate/issues/2808), [#4824](https://github.com/restatedev/restate/issues/4824), [etcd #13766](https://github.com/etcd-io/etcd/issues/13766) | The log was trimmed beyond what a newcomer could get, or the state and its index were saved apart. | consensus `CrashAtEachStepOfACopy`, `LogIsTrimmedOnlyUpToWhatIsDurable`; store `ReplayAfterACrashGivesTheSameState` |
| 17 | [akka-persistence-jdbc #96](https://github.com/akka/akka-persistence-jdbc/issues/96) | Readers skipped events whose offsets appeared out of order. | store `ReadersSeeWholeBatches`; node `ReadersSeeEachEntryOnceThroughLagCutsAndStalls` |
| 18 | etcd #15271 and #17529 | A watcher went backwards after a partition, and a slow one missed events. | node `ReadersSeeEachEntryOnceThroughLagCutsAndStalls` |
| 19 | [NATS #3207](https://github.com/nats-io/nats-server/issues/3207), [#4109](https://github.com/nats-io/nats-server/issues/4109) | An edge dropped what it had sent before it had arrived. | edge `BreaksAndKillsDuringUploadsDocksAndUndocks` |
| 20 | [NATS #6206](https://github.com/nats-io/nats-server/issues/6206) | The hub waited for ever for a sequence that a re-created edge no longer had. | edge `AWipedTractorTakesOverFromItsSilentRun`, `ARolledBackDiskLosesOnlyWhatFollowsTheFork` |
| | [Orleans #4989](https://github.com/dotnet/orleans/issues/4989), [Dapr #4500](https://github.com/dapr/dapr/issues/4500) | Timers that came due in an outage were skipped, or piled up. | test `TimerFiresOnceAfterEverythingDied`; tesseltest `TimersFireOnTimeOrLateAfterAnOutage`; shard `AMissedDeadlineIsOneFlagAndOneMessage` |

## What they showed

Rows 5 and 11 found faults here too: see [sick-disks.md](sick-disks.md) and [twins.md](twins.md). The other new tests passed at once.

## Where a test is smaller than the fault

- In memory a pause is a cut of all the server's links (rows 2, 11 and 14). Row 9 freezes a real process.
- Row 4 cuts or delays each direction of each link during a takeover. It does not pick out single messages.
- Row 13 starts 3,000 subjects, and 60,000 with the build tag `long`.
- Row 14 flaps 12 workers, not 800 tractors.
- Row 17's tests follow one journal. A whole site's feed has its own: node `AFeedHasNoGapOrRepeatThroughKillsCopiesAndMoves`.
