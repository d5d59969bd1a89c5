# A hung archive stalled the repair of history that other servers had

**Found by** a model's test run on real processes.

**How it showed.** History that was not archived still had two copies after 40 s. With an archive that refused at once, the repair took 4 s.

**Cause.** All segments shared one queue and four fetchers. Each that only the archive had held a fetcher for 15 s.

**Fix.** Archived segments have a queue and fetchers of their own. Digests of keys stay with the urgent ones.

**What failed.** With only that, the repair took 16 s. Just after a copy nothing is known to be archived, so the first four went to the archive all the same. An urgent segment's first try now asks only servers.

**Cost.** Up to eight segments are in memory at once, not four.

**Test.** `archiver.TestAHungArchiveHoldsUpNoRepairOfWhatItLacks` failed without the fix.
