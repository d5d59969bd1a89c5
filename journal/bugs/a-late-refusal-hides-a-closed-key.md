# A late refusal hides that a check closed the key

**Found** by [a reading of the code](../reviewing-new-rules.md).

**How it shows.** A fenced host's call arrives after its successor's check has closed the chosen key, and the refusal overtakes the check's answer. The commitment is rightly cancelled, but as `REPORT` and not `KEY_CLOSED`.
So the key is free for another commitment, whose call the target refuses too.

**Fix.** Such a report waits in the inbox for up to 5 s while this host's check is under way. If the check says that the key is closed, its finding settles the commitment.

**Cost.** The subject's later items and requests waited too, until the report was made to [stand aside](a-late-refusal-held-up-a-halt.md). Taking the report and leaving the commitment in doubt would not hold them up, but a crash would then lose the proof.

**What no fix can tell.** If the check's answer is lost or later than that, the basis is `REPORT`, which is true. Writing `KEY_CLOSED` would be false whenever the check never arrived.

**Keeping the key** whenever a check went unanswered was weighed, and not built. If the key is closed, its next user is cancelled either way: by the site, or by the target's refusal. If the check never arrived, keeping the key cancels work that would have run.

**Test.** `host.TestALateRefusalOfAChosenKeyThatACheckClosedHasThatBasis`, `host.TestALateRefusalWaitsLittleForACheckThatDoesNotAnswer`.
