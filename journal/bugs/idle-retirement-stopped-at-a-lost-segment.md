# `retire --idle` stopped at a journal that could not be read

**Found by** a model's test run on real processes. It came with [the reading of journals](idle-retired-a-docked-tractor-after-a-power-cut.md).

**How it showed.** Seventy subjects had entries in a lost segment. Every run ended there, and retired none of 300 sound jobs.

**Cause.** The read's `unavailable` was passed on, and the command takes that for the whole site's failure.

**Fix.** That subject is kept, with the reason, and the command goes on. The first fix missed the read of its last entry, which a second test run found.

**Cost.** Such a subject must be retired by name.

**Test.** `gateway.TestAnUnreadableJournalKeepsOnlyItsOwnSubjectFromRetiring` and `gateway.TestAnUnreadableLastEntryKeepsOnlyItsOwnSubjectFromRetiring` failed without their fixes.
