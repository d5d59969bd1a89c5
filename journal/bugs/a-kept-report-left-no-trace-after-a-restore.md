# A kept report left no trace after a restore

**Found** by a model's test run on real processes. A tractor kept a `DONE` for work that a restore then lost. It came to no log, status or metric, though it was the only evidence of that work.

**Cause.** Only a server's own API accounted for strays. Reports in an upload, or in its rejected steps, did not pass there.

**Fix.** The server that relays an upload looks up each report's commitment, and accounts for strays by the same function. Only then does it answer, since the tractor forgets what is answered. That needs no new format.

**Cost.** One query for each commitment that such reports name. If that fails, the link ends and the upload is repeated, which [was a bug](a-kept-report-on-archived-work-stopped-a-sync.md) while the archive was away.

**Test.** `edge.TestAKeptReportOnWhatARestoreLostShowsInTheStatus`.
