# A docked tractor with a new disk kept no report

**Found by** a model's test run on real processes. Offline, it refused reports as `offline`, though it had been linked.

**Cause.** It went by the site's format as its spool had it, and a spool has that only once the tractor has held its subject.

**Fix.** It also goes by its data folder's format, which each link raises.

**Cost.** None.

**Test.** `edge.TestADockedTractorWithANewDiskKeepsReports`.
