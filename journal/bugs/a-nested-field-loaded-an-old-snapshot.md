# A TypeScript state that gained a nested field loaded its old snapshot

**Found by** a model's test run on real processes.

**How it showed.** A release added `customs.held` and kept its version. A held box with a long journal was released, and one with a short journal was refused.

**Cause.** A snapshot was compared with the initial state at the top level only.

**Fix.** A snapshot names a hash of the initial state, and of the source of each event's `apply`. It is passed over if one has changed. One of version 5 names neither, and needs each nested field of the initial state.

**What failed, or was not taken.** Comparing nested fields alone misses those of a list's items, which no initial state shows. Tying a snapshot to the build would replay every journal at every release.

**Cost.** Any edit of an `apply` costs a replay of the kind's journals, unless the version is raised with an upgrade. A change that is only in a function which `apply` calls still needs a raised version, as in Go.

**Tests.** `child.TestASnapshotOfOtherCodeIsPassedOver`.

This fix left three holes, and [a stricter one](outdated-snapshots-of-an-app-were-used.md) replaced it.
