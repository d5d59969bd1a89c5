# A survivor that was abandoned in its turn came back, and stopped the site

**Found by** a model, while it wrote a regression test of whole sites for what an earlier test run had found. One server of three goes on alone. The other two return, and it fails before they have caught up. It is abandoned, and later switched on.

## It deposed the new leader

**How it showed.** No shard had a leader, for good.

**Cause.** It was the only voter in its own view, with one of the others as a learner. It took the later term from that one's answer, elected itself, and so made the real leader its follower. It saved nothing, since it had heard that it was given up.

**Fix.** A replica that hears of more forced recoveries than its log has steps down, and does not campaign.

**Cost.** None: it could not save before either.

**Test.** `node.TestAnAbandonedSoleVoterDoesNotLeadAgain`, of which two of four moments failed. I first blamed the bug below, since it showed on a restored site.

## Both histories had the same indexes

**How it showed.** On a restored site, the returning replica never caught up.

**Cause.** A forced log leaps once for each abandonment in [the site's list](a-second-abandonment-lost-to-the-first.md), and at least once. Restored logs may have leapt already, while the list begins empty. Two abandonments then ended in one stretch of indexes.
The same would follow an abandonment by an earlier release.

**Fix.** An abandonment pads the list to the most leaps that any group has. The map alone was not enough for that, since it may not have been planned since the restore.

**Cost.** A few bytes in a presence.

**Test.** `node.TestTwoAbandonmentsOfARestoredSiteLeapToDifferentIndexes`. It copies the list to a disk, since the moment at which a server has heard only that lasts under a millisecond.
