# A drain counted on servers that could not stand in

**Found by** a model's test runs on real processes, in two forms.

- One of three servers had been given `SIGTERM`, and waited for a slow action. The status was well, and a drain of another said "safe to stop". The site went down.
- Two servers were still fetching their history from the third, whose drain said "safe to stop". Most journals were then unreadable.

**Cause.** The [test for a safe stop](safe-to-stop-when-needed.md) went by each server's state in the map, its room and its log. It knew nothing of a stop under way, or of segments.

**Fix.** A server announces that it is stopping, and the status says so. It does not count, and nor does one that reports trouble with its disk.
A server that holds a shard's history is needed until a voter that stays has all of it. Segments that are lost everywhere hold up no drain.

**Cost.** Drains wait longer, and `tessel status` exits 1 while a server is stopping.

**Tests.** `node.TestADrainDoesNotCountOnAServerThatIsStopping`, `node.TestTheOnlyServerWithTheHistoryIsNotSafeToStop`.
