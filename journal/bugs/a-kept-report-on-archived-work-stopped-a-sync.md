# A kept report on archived work stopped a tractor's sync

**Found by** a model's reading of [an earlier fix](a-kept-report-left-no-trace-after-a-restore.md). No release had it.

**How it showed.** In a test, a tractor kept a `DONE` for work whose entries were only in a hung archive. Its backlog was never synced.

**Cause.** The relay looks up each report's commitment before it answers an upload, and ended the link whenever that failed.

**Fix.** It ends the link only if the shard does not answer at all. Otherwise it asks once more, and shows a report that it still cannot match as a stray. The lookups run side by side.

**Cost.** That upload waits for up to 10 s. The status may call a harmless repeat a stray, which is safer than dropping evidence.

**Test.** `edge.TestAKeptReportOnArchivedWorkHoldsUpNoSync` failed without the fix.
