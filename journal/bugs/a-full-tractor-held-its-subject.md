# A tractor with a full disk held its subject unseen, and could not free its own spool

**Found by** a model that tried to break [an earlier fix](tractor-and-a-full-disk.md), on real processes. The tractor went on renewing its lease and saved nothing. Timers stopped, a dock never ended, and the status was well.
A spool that had itself filled the disk stayed full after all of it was uploaded.

**Cause.** That fix waited for room with no bound, and nothing told the site. A trim needs a checkpoint, and so room.

**Fix.** The heartbeat says that the disk is full, and the status names the tractor. After a lease or two minutes, once all that it has is uploaded, it drops its links, so its lease lapses. It comes back by itself when there is room.
And a backlog of over 256 KiB is refused as `spool_full` while the disk has less than 4 MiB and two checkpoints free, so the spool keeps the room to be trimmed.

**What failed.** A first fix made the tractor exit. A start that has room for its own few bytes is heard by the site, so a supervisor's restarts could keep the lease alive.

**Not built.** A reserve file, which would cost each tractor megabytes. Trimming without a checkpoint, by a note of the upload's progress that is written in place: a crash could then lose the shard's word that a failure was spared.

**Cost.** One `statfs` for each request behind such a backlog, and that much less room for it. A disk that something else has filled still needs someone to make room.

**Tests.** `edge.TestATractorWhoseDiskStaysFullIsNamedAndLetsItsLeaseLapse`, `edge.TestASpoolLeavesItselfTheRoomToBeTrimmed`.
