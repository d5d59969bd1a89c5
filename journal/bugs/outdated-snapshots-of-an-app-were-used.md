# Three kinds of outdated snapshot of a TypeScript app were still used

**Found by** a model's test run on real processes, which checked [the first fix](a-nested-field-loaded-an-old-snapshot.md).

**How it showed.** A subject with a snapshot answered otherwise than its twin with a short journal: a held box was released, and a full one loaded.

**Cause.** The host listed the changes that outdate a snapshot, and missed three. A state's upgrade was given any snapshot of its version, even one that the release before had passed over. An event's version and upgrades were not compared. A snapshot of version 5, which names no code, was trusted if it had the right fields.

**Fix.** One rule: a snapshot is used only if it names this build, version, initial state and events. No state is upgraded. That also covers a change in a function or constant that `apply` uses, unless it is in a package.

**Not taken.** Hashing more of each event, without the build, still misses what `apply` calls. An upgrade that names the code whose state it reads would be a new feature.

**Cost.** Each release of an app, and the upgrade from version 5, replays each journal when its subject is next loaded. That may need the archive, and on a tractor a link. Hosts of two builds pass over each other's snapshots. The time was not measured.

**Tests.** `child.TestASnapshotOfOtherCodeIsPassedOver`, which no longer lets a new or renamed event keep a snapshot, and the SDK's "an event's code changes with its upgrades". `TestASnapshotThatNamesNoCodeIsPassedOver` replaces `TestASnapshotThatNamesNoCodeNeedsEveryNestedField` and `TestASnapshotOfAnotherShapeIsPassedOver`, which demanded that such a snapshot be used.
