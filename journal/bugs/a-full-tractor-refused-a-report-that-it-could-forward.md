# A tractor with a full disk refused a report that it could forward

**Found by** a model's test run on real processes.

**How it showed.** A linked tractor answered each `DONE` with `unavailable` for as long as its disk was full.

**Cause.** A report on its own commitment always went to its host, whose step could not be flushed.

**Fix.** While its disk is full and it has a link, it sends reports to the site. They wait in the inbox, for the tractor or for whoever takes over.

**Cost.** None. The report that first meets the full disk is still refused, and safe to repeat.

**Test.** `edge.TestALinkedTractorWithAFullDiskForwardsAReport` failed without the fix.
