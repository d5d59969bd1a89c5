# A late note kept a shard from coming back after a power cut

**Found** by CI, in one of 1,988 seeds of `multiraft.TestManyRandomFaultsWithWitnesses`. All five servers lost power and four returned, but one group waited for the fifth. That seed then passed 624 times.

**Cause.** A witness takes a note that names no run for [version 5's](two-old-disks-lost-a-step-saved-during-a-stall.md), and then counts as having kept running.
A leader of version 6 that had not yet heard a witness also named none. If its note arrived after the restart, the power cut passed for a restart of only some servers.

**Fix.** Such a leader now says that the run does not count yet.

**Cost.** None.

**Test.** `multiraft.TestALateNoteToAWitnessThatWasNeverHeardDoesNotHideAPowerCut` came later, and failed 20 times of 20 without the fix.
In a build whose leaders forgot their witnesses' greetings, one seed failed 51 times of 420 in the same way, and none with the fix.
