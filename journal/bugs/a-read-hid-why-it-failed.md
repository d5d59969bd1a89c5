# A read said "did not answer" and hid the cause

**Found** once by a model's test run of `journal verify`, and then shown on real processes, 3 times of 3, with an archive that hung.

**Causes.** The leader waited 5 s for the archive and its gateway only 3 s, so other servers said that no leader had answered.
And the client reported its last attempt, which its own deadline had cut short, whatever servers had said before.

**Fix.** A caller's page waits 2.75 s for old entries, and then says which source failed. The client keeps the earlier reason if the caller's time ends an attempt.

**What failed.** The first fix alone passed its test and changed nothing for the command. A guess that a slow archive stops a journal from being read at all was wrong: a page ends early.

**Cost.** A page whose first entry takes over 2.75 s to fetch is refused, where the bound was 3 s, or up to 5 s through a tractor. A follower is as before.

**Tests.** `archiver.TestAReadThatTheArchiveHoldsUpSaysSoThroughAnyServer`, `client.TestAReadsLastAttemptDoesNotHideWhyTheOthersFailed`.
