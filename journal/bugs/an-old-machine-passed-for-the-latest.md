# An old copy of a whole machine passed for the latest

**Found by** a reading of the code: [the last fix](a-silent-archive-vouched-for-an-old-disk.md) left it. A test of a whole site then showed it.

**How it showed.** A site abandoned two servers, grew back and stopped. Its survivor came back from an old copy of its whole machine, and no archive had a record of the growth. A second abandonment needed no `--old-disks`, and lost steps that three servers had saved.

**Cause.** Records that showed no growth counted as proof that there had been none. They can go back with the disk, or miss the growth. Nor do they cover what the survivor saved alone after the copy.

**Fix.** If survivors have restarted, `abandon --yes` always needs `--old-disks`. The records now only choose the refusal's words: the disk is old, or they cannot be read, or they show nothing.

That was not enough. A command that came as the survivor started passed the whole guard, records and all, since the survivor had yet to report that it waited. The check now follows the servers' two seconds of watching.

Models' test runs on real processes found that too, and three more ways past the guard. An empty server that got the call vouched by a record that it had just copied from the old disk. A later abandonment hid the archive's record of growth. Both now need the flag like any other.
And one of two survivors was never asked, since it waits for the other and not for the operator. Each server's survey now says whether a group would go on from survivors of which none has kept running.

A model's run then went on unasked from a folder that predated the first abandonment, though the record beside it showed that. Such a record now asks for the flag too, even if it is from a history that the server has left. `node.TestNoAbandonmentGoesBackUnaskedToADiskFromBeforeAnEarlierOne` failed without that.

**Left.** A whole machine from before the first abandonment looks like any survivor, and the operator who names the other two accepts that loss. So does one of two survivors that runs version 5.

**Not built.** Holding back growth until the archive has its record. That does nothing for a site with no archive, and leaves a shard on one disk for as long as the archive is away.

**Cost.** Survivors with the latest disks need the flag too. A script that always gives it never sees the records' warning, so the runbook says to try without it first. A refusal takes two seconds.

**Tests.** Both cases of `node.TestNoAbandonmentGoesBackUnaskedToAnOldMachineThatNoRecordOutdates` failed without the fix, and one with only its first half. `node.TestOneOfTwoSurvivorsGoesOnUnaskedOnlyIfItKeptRunning` failed without the survey's word.
The tests' functions `abandon` in `node` and `abandonDisks` in `backup` now give the flag, as an operator must. `node.TestASurvivorThatLacksItsRecordOfLossesGoesOnOnlyIfAsked` now demands the words for a missing record, since every such refusal names the flag.
