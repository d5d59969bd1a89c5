# A backlog that had filled the disks never cleared

**Found** by a model's test run on real processes. The archive was back and had the segments, but nothing was dropped and nothing could be saved.

**Cause.** A copy was dropped only once the shard's log counted it as archived, and a full disk takes no entry.

**Fix.** A server with a limit and a full disk uploads or reads back its segments for itself, and drops them on that. The log catches up later.

**Cost.** Each full replica reads each segment back once more.

A backlog of about twice the reserve, on real processes with file systems of 1.2 GiB, also went by itself.

**Tests.** `archiver.TestABacklogThatHasFilledDisksGoesOnceTheArchiveIsBack`.
