# A Go kind's changed `apply` keeps its old snapshots

Version 7 fixed this: see [snapshots and builds](../snapshots-and-builds.md). What follows is the earlier attempt.

**Found by** a model's reading of the code.

**How it shows.** A release changes what an event does, and does not raise the kind's `Version`. A subject with a snapshot then has another state than a replay gives.

**Cause.** Only that version says which code made a snapshot.

**What was tried.** A hash of `apply`'s machine code, on three builds of a small program. It was wrong both ways: a changed fee in a table that `apply` reads left it the same, and an unrelated print in `main` changed it.

**Not taken.** Using only the same build's snapshots, [as for TypeScript](outdated-snapshots-of-an-app-were-used.md), would be right. But every deploy would replay every journal, from the archive if need be.
A subject with millions of entries could not then be restored in 2 s, and a state's upgrades would never run. Replaying the entries between two snapshots would catch only a change to the events among them.

**Test.** `tessel.TestASnapshotOfAnotherApplyIsPassedOver` was expected to fail. `host.TestAChangedApplyPassesOverItsOldSnapshots` replaces it.
