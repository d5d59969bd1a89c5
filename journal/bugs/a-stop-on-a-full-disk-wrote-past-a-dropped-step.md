# A tractor that stopped on a full disk wrote past a step that it had dropped

**Found** by a model's test runs on real processes. After `SIGTERM` on a full disk, 18 of 30 tractors called their spools damaged. In another case 11 of 60 kept the snapshot of a step that was in no journal,
so their states and replies were wrong for good, on the servers too.

**Cause.** The stop ended the wait for room, and the flush dropped its frames. The loop took that for no failure, and chose at random between stopping and flushing again. A smaller, later frame then fitted in the file's last blocks.

**Fix.** Nothing is written after a failed flush. A start also passes over a snapshot that is not of the entry before it, since version 5 may have left one.

**Cost.** None. A state that version 5 has already spoilt stays so until its kind's version is raised.

**Test.** `edge.TestATractorThatStopsOnAFullDiskWritesNothingPastTheStepThatItDrops`. Earlier tests missed it because their full disk refused every write, and their stop was a power cut.
