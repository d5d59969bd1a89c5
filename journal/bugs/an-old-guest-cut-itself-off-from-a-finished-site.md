# An old guest cut itself off from a finished site

**Found** by the test of an upgrade, when a model first ran it with version 5 as the old release. Once one site had finished, the other's servers of version 5 ended their links to it, so no messages passed. Neither status named them.

**Cause.** A process that gets a finished site's map refuses the links to servers that speak an older version. It went by the version that the link had agreed on, which for an old guest or worker is its own.
Version 4 has no such rule, so the fault could not show until there was a version 6.

**Fix.** Version 5 cannot be changed, so servers send an older process a map that names no format beyond its version. It stores no map and passes none on. This version demands no more of a link than it speaks itself.

**Cost.** None was found. The servers still give such a process no subjects.

**Test.** `release.TestSitesWithWorkersGuestsAndTractorsUpgradeAsTheManualSays/version_5`.
