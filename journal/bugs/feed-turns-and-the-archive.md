# One reader of old history stopped every live feed

**Found** by a model's test run on real processes. While the archive hung, no feed showed a new step for 45 s.

**Cause.** A server's feeds share two turns, which bound their CPU. A turn was held while a segment was fetched.

**Fix.** A read stops at a segment that is not here, and waits for it with no turn.

**Cost.** Not measured.

**Tests.** `archiver.TestReadersThatWaitForTheArchiveHoldUpNoLiveFeed`.

**Left.** A feed reads the entry at its cursor, even with `from_now`. If `local_history_mib` leaves a shard less than a segment, and its last entry ends one, that needs the archive, as the manual says.
A model's test in memory showed it in one run of three. Keeping each tape's last checkpoint would mend it except on a replica that was just copied. That was not tried.
