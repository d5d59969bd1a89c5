# Snapshots and builds

## The problem

A release changed what an event does, and nobody raised the kind's `Version`. A subject with a snapshot then had another state than its twin with a short journal. [Hashing machine code](bugs/a-changed-apply-keeps-its-old-snapshots.md) was wrong both ways.
TypeScript went the other way: it replayed every journal at each release, and [guessed which files were code](bugs/a-build-left-out-modules-that-load-late.md), and still missed packages.

Any fix must keep three things: a long journal restores in 2 s, a deploy adds little time away, and a tractor restarts with no link.

## What a snapshot means

A subject's state is **its beginning, and every later entry as the running build applies it**. Today the beginning is the empty state.
A snapshot is a cache of that, and its `provenance` says how far it can be believed.

| Provenance | Means |
| --- | --- |
| This build, `replayed` | This build applied every entry. It is the state. |
| This build | This build compared the end of another's work, and went on from it. |
| Another build | It must be compared first. |
| No build | It is from before format 7, or its maker could not compare. The same. |
| A `generation` below its kind's | Its oldest entries were applied before a change was found. It is passed over, unless this build replayed it. |

**Expiry.** A snapshot that covers deleted entries will be a beginning, and no cache. Every replay here gets its start from `Load` with `snapshot_before = beforeAll`, so the shard can give that snapshot there.
Three things must then change: `lineage.of` gives it the provenance of an empty state, `audit.judge` counts a replay from it as whole, and a journal's length is counted from it. `forAnyBuild` must never hide it.

## Choices

| Question | Chosen | Not taken |
| --- | --- | --- |
| What names a Go build | The executable's hash | The commit and module versions, which was the plan. It misses `-ldflags -X` (which `-trimpath` leaves out of the build's record), ignored generated files, and two programs of one repository. A name that is too fine costs only a comparison, so the finer one wins. |
| What names an app's | Its package's folder, the `node_modules` above, and what it imports at its start | A list of code's file endings, which misses a tariff in CSV. A new name for each process, which would compare at each failover for ever. |
| How a finding reaches the kind's other subjects | A generation, in a row of every shard | Each host's memory: the long subject is on another host, or wakes next week. A list of bad builds: it misses a subject that slept through the build before. Distrusting all that this build did not replay: each sleeper that woke would then set off a replay of everything at every later deploy. |
| When to compare | In the load, within a budget, and otherwise later | Always first: a short journal may lie in 500 archived segments, and a failover loads thousands at once. Always later: the first answers after every such deploy would be wrong. |
| Standbys | Restore another build's snapshot, and compare at the takeover | Refusing it would make each takeover of a rolling deploy cold. |
| An app's long journal, after a change to its own modules | Replay it all, as version 6 did | Comparing its end, which was built first ("Compare another build's snapshot with a replay"). It restores in a millisecond, but misses a changed helper that only old entries call, which version 6 caught. The right answer wins, so such a restore may take over 2 s. |
| A full replay | A reader's, while the subject goes on | A command that voids all snapshots. A new `Version` does that already. |

A load's first comparisons are within its budget, so a change that most subjects show is found before any of them answers.

## Wrong guesses

- **A generation is enough.** In a rolling deploy the old build goes on making snapshots in the new generation, and the two would raise it in turns. So each finding also names both builds.
- **The old build can be excused from the finding.** Nobody knows which is old: the finder may be either. Only a tractor is excused, unless its own build was the finder. Otherwise a deploy ashore would stop the fleet, to replay journals under code that has not changed.
- **A subject that could not compare can go on taking snapshots.** Two of its own then agree with each other, and the evidence is gone. So a long journal takes none until it is compared, or its tail has 20,000 entries.
- **A compared snapshot should be replaced at once.** That leaves the next build a stretch of a few entries to compare.
- **Equal states have equal bytes.** A `MarshalBinary` may range over a map. Go states that differ in bytes are decoded and compared.

- **The folder's hash makes a list of late modules needless.** So that list was deleted. But a handler may `require` a tariff from outside the folder, and then a changed one left the build the same, and nothing was compared.
  Inside the folder, only the end of a long journal was. Version 6 caught both, so the list is back, at the price of 280 lines. Refusing such a `require` would have stopped subjects of apps that follow the manual.

## Costs

A cold load and its first step, on a real shard in memory, with a small state and three shared cores. Each cell has the range of three runs.

| Entries | The same build | A new build |
| --- | --- | --- |
| 600 | 0.6 to 1.0 ms | 1.1 to 1.7 ms |
| 5,000 | 0.4 ms | 4.4 to 11.5 ms |
| 19,900 | 0.3 to 0.4 ms | 23 to 34 ms |
| 60,000 | 0.2 to 0.3 ms | 0.6 to 1.1 ms |

That is paid until the subject's next snapshot. A step pays one comparison of pointers. A cold load reads one more row, and a host asks one shard every 2 s for each kind.
On real processes, two workers with a TypeScript app and 100 busy subjects of about 300 entries were restarted in turn, once for each case, on a loaded machine.
The slowest request took 33 and 120 ms with the same build, 88 and 155 ms with a new one, and 111 ms with a changed fee in a package. No answer mixed the two fees.
With the app on three servers, none took over 51 ms. Those rebuilt their standbys from their logs, so they compared nothing, and the status named no change.

Hashing an app of 1,700 files and 145 MB takes 100 to 150 ms at its host's start, with a warm cache.

## What stays

- A change that shows only in older entries of long journals, in a kind with no short journal that shows it. `tessel subject replay` finds it.
- Steps that are decided between a load that could not compare and the finding, or in the 2 s that a finding takes to reach another host.
- An `Upgrade` of a long journal's snapshot is the application's word. A short one's is compared, and replayed if it differs, with no finding against the kind.
- `Kind.Load` takes a long journal's snapshot on the site's word.
- A tractor's finding is only about its own subject, since it may speak for no other.
- The same executable with an `apply` that reads a setting. Only the full replay compares a build with itself.

## Every pair

| Beside | Test, or why none |
| --- | --- |
| A failover, a move, a standby | `host.TestAStandbyFromAnotherBuildsSnapshotIsCheckedAtTheTakeover`, `node.TestADeployWithAChangedApplyGivesTheStateOfTheJournal` |
| An offline tractor | `edge.TestAnOfflineTractorWithANewBuildGoesOnAndChecksOnceLinked` |
| The archive | `host.TestALoadDoesNotWaitLongForOldEntriesAndIsCheckedLater` |
| An unfinished upgrade | `host.TestSnapshotsAreCheckedBeforeAnUpgradeIsFinished` |
| TypeScript | `child.TestASnapshotOfOtherCodeIsPassedOver`, `child.TestAnAppsHashCoversAllThatItMayLoad` |
| A restore, an abandonment | The row is in the shard with the snapshots that it judges. A host that knows more than a shard tells it again. No test. |
| Retiring | A read compares as a load does. |
| A hung or deadly `apply` | A comparison runs as a reader's replay does, on its trial. No test of its own. |
| A full inbox, another site | None applies: a guest's host asks the subject's own shards. |
