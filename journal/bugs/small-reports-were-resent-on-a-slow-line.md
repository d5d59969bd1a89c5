# A burst of small reports was resent behind itself

**Found by** a model's test run on real processes, which checked [the pacing](links-that-shared-a-slow-line-were-paced-alone.md).

**How it showed.** At 60 KB/s, 184 of 200 reports of 10 KB failed.

**Cause.** Reports took a link's whole room and not its share, waited up to 4 s for the line with 3 s of patience, and were not counted under 4 KiB.

**Fix.** They take the share, from 1 KiB up, and get the 4 s.

**Cost.** Such a report stays 4 s longer at a server that is cut off from its peers.

**Test.** `client.TestABurstOfSmallReportsCrossesASlowLineOnce` failed without the fix: 49 of 600 were answered.
