# A wrong clock hid a second founding

**Found by** a model's test run on real processes. Empty founders on loopback, with a clock a day behind, founded their site again. When a later server with the data started, it exited and they went on.

**Cause.** The site with the earlier time of founding was taken for the true one.

**Fix.** Founders that begin a site with no operator's word halt when they hear a server of another site of that name which their map lacks, whatever the times. That server stays.

**Cost.** On loopback, a stray server of a newer site of the same name now halts the founders too, as one of an older site did. A site that needs the word still goes by the times, so that a stray cannot stop it.

**Test.** `node.TestEmptyFoundersWhoseClocksAreBehindStopWhenTheyHearALaterServer`.
