# One dead crane behind a shared action held up the others

This describes version 4. What it leaves open is fixed by [destinations and the executor](../destinations.md), and those tests now pass.

**Found** by a model's reading of the code, in [breakers.md](../breakers.md), and shown on real processes. It is **only partly fixed**.

**Cause.** A breaker is for a whole action. Each untried commitment for the dead crane took one probe, up to 30 s apart, so a sound one behind 50 of them waited for over 20 minutes.
Among one subject's commitments that had all failed, the first took every probe, so a crane that came back was not called at all.

**Fix.** The breaker keeps what all the calls that failed since the last success had in common: their subject, and pieces of their payloads between commas. A probe is offered down the line, for a second at most,
to a commitment that lacks any of that. Failing one, probes come from both ends of the line in turn. Their gaps are as before. Of a subject's commitments that have failed, the one that has waited longest goes first.
On real processes, five sound commitments among 600 were done in 11 s, and a crane that came back beside four dead calls was called after 28 s. At 72dbc1e neither had happened after 100 s.

**What failed.**
- Probing from both ends alone missed whatever had many dead ones on both sides.
- [Rounds](rounds-flooded-a-failing-target.md), which tried every waiting commitment while failing was harmless. They cured most of what is left below, but broke the promise of one call at a time, and are undone.

**Cost.** In an outage each probe gives every waiting subject a turn, which writes nothing, and may be a second late. A sound commitment still waits for the next probe.

**Left.** Two dead cranes have no field in common, and a binary payload has no fields. Until a call succeeds, the host then sees the same as in an outage of the whole target, in which trying all is what the breaker is there to prevent.
Only the application can tell the two apart, by an action for each crane.
A sound crane that failed once at the outage's start erases the common field, and payloads with ten rarely set flags use up a probe for each. After 100 s, none and one of five sound commitments were done in a model's test run.
Untried commitments get probes before those that have failed, so one of those waits for as long as new ones keep coming and none succeeds. That is from a reading of the code. The flags and this have no test of their own.

**Tests.** `host.TestOneDeadCraneBehindASharedActionHoldsUpNoOther`, `host.TestAProbeFindsTheCommitmentThatIsUnlikeThoseThatFailed`, `host.TestASubjectsCommitmentsThatHaveFailedTakeTurnsToProbe`.
Expected to fail: `host.TestTwoDeadCranesBehindASharedActionHoldUpNoOther`, `host.TestACraneThatComesBackDoesNotWaitForOneThatStaysDead`, `host.TestACraneWhoseCallsEndInDoubtHoldsUpNoOther`,
`host.TestACraneWhoseCallsAreSlowToFailHoldsUpNoOther`, `host.TestTwoCranesWhoseCallsAreSlowToFailHoldUpNoOther`.
