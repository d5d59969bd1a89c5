# A long replay started over

**Found by** a model that tried to break [an earlier fix](earlier-snapshots.md), on real processes.

**How it showed.** After the upgrade, a subject whose replay took 24 s never loaded on servers that were restarted every 8 s. A failed read had the same effect,
and so did a request that timed out: no epoch began, so the rebuilt state was dropped. A raised `Version` did the same.

**Cause.** A replay's state was only in memory until a step followed it.

**Fix.** A replay saves a snapshot every 2 s, and when a read fails. The shard used to drop one older than its two, or at the same position as one of them; it now keeps it beside the newest.
A tractor keeps it in a file, tied to its chain by the hash of the snapshot that was passed over. The subject above loaded after six restarts.

The snapshot that [replaces a useless one](no-snapshot-after-one-was-passed-over.md) also ignored the pacing of snapshots. It now waits for the next step if there is no room.

**Cost.** Up to a tenth of a long replay's time. A state that cannot be encoded keeps no progress. Kills during a replay on trial still count as its deaths:
clearing them at each snapshot would let a deadly event kill hosts for ever, if those snapshots did not restore.

**Test.** `host.TestALongReplayKeepsItsProgress`, `edge.TestATractorsLongReplayOutlastsPowerCuts`, `host.TestSnapshotsThatReplaceUselessOnesGoAFewAtATime`.

## On a tractor, past the spool's snapshot

**Found by** a model's test on real processes: a tractor with a state of 3 MB, restarted every 7 s, did not finish a replay in 25 starts.

**Cause.** A large state is seldom saved, so most of its journal comes after the spool's snapshot. Those entries reached the host without hashes, so it left no progress among them,
and the tractor would have refused any that it did leave.

**Fix.** The tail has hashes, and the file keeps progress at any position. At a load, progress that has reached the spool's snapshot takes its place, if its hash is that of the tractor's own chain there.
The same tractor finished at its sixth start. A new spool record would have done too, but those are uploaded.

**What failed.** At first any build took up that progress. A model's test rolled a tractor back in the middle of a replay: the old code could not read the progress, had lost its own snapshot to it, and needed a link.
Now only the build that made it does. `edge.TestATractorThatIsRolledBackInAReplayWorksOffline` shows it.

**Cost.** A load hashes the tail.

**Test.** `edge.TestATractorsReplayOfALongTailOutlastsPowerCuts`.
