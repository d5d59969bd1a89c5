# A tractor with a full disk held its subject for ever

**Found by** a model that tried to break [an earlier fix](tractor-and-a-full-disk.md), on real processes. The tractor went on renewing its lease and saved nothing. Timers stopped, a dock never ended, and the status was well.

**Cause.** That fix waited for room with no bound, and nothing told the site. Before it the tractor exited, showed as silent, and a server ran its subject after one lease.

**Fix.** The wait ends after a lease or two minutes, whichever is less, and the tractor then fails as it used to. That leaves it time to upload what it has.

**Not built.** Naming the full disk in the status, and trimming a spool that has itself filled the disk. The second needs room for a checkpoint.

**Cost.** A tractor that stays full must be started again once there is room.

**Test.** `edge.TestATractorWhoseDiskStaysFullFails`.
