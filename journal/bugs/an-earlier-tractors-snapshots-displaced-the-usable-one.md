# An earlier tractor's snapshots displaced the usable one

**Found by** a model that tried to break [an earlier fix](earlier-snapshots.md), on real processes.

**How it showed.** A tractor of version 3 ran a Go kind on an upgraded site. With the archive away its subject was docked, and then refused every request.

**Cause.** The shard kept the newest two snapshots, and the entries after the newest. Both were the tractor's, which a server passes over.

**Fix.** When such a snapshot arrives, the subject's row names the last exact one, or the journal's start. That snapshot and the entries after it stay until a newer exact one comes.
The built-in kind uses every snapshot, and is left as it was.

**Cost.** All that such a tractor records stays in the live state, and is replayed, until it is upgraded or its subject comes ashore.
Entries that were dropped before the site's upgrade are still read from the archive once, as for any subject.

**Not taken.** Servers could rebuild such states in the background. That would run a kind's code outside any trial, and do nothing for kinds that only workers have.

**Test.** `store.TestALoadThatPassesOverAnEarlierTractorsSnapshotsNeedsNoSegment`.
