# The status was clean before a site of five had its witnesses

**Found by** a model's random walk of operators' procedures, on real processes. A fifth server joined, the status was clean, and after a power cut with one server dead the shards waited for that one.
With the cut at the first clean status, 0.2 s after the start of the fifth, it showed in 6 of 6 tries.

**Cause.** Each leader chooses its group's witnesses, they flush a position, the change is committed, and one more entry saves that. Until then a restart follows the rule of a site of four.
That takes a few tenths of a second, or as long as a disk stalls, and the status did not look at it.

**Fix.** The wait cannot be removed, so it is a problem in the status. A group is *unprotected* if five servers are heard and it has no witness, if five are well and it has fewer than five members,
or if its leader says that a restart could go back to such a membership. The last also covers a forced group that has just grown to three voters. Afterwards 0 of 18 tries stopped, and the status was clean after 0.3 to 0.7 s.

**Not chosen.** To report every membership that is not yet saved. Each move has three of those, and a restart can do without a server under any of them, so the status would flicker for nothing.
A move does leave a group one witness short for a moment. The leader now makes its next change at once, and the status waits for that as it does for a hand-over.

**Test.** `node.TestASiteThatHasGrownToFiveIsWellOnlyOnceItCanRestartWithoutAServer` failed for each of the five servers.
