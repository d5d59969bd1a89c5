# One dead crane behind a shared action held up the others

**Found** by a model's reading of the code, in [breakers.md](breakers.md), and shown on real processes. It is **only partly fixed**.

**Cause.** A breaker is for a whole action. Each untried commitment for the dead crane took one probe, up to 30 s apart, so a sound one behind 50 of them waited for over 20 minutes.

**Fix.** The breaker keeps what all the calls that failed since the last success had in common: their subject, and pieces of their payloads between commas. A probe is offered down the line, for a second at most,
to a commitment that lacks any of that. Failing one, probes come from both ends of the line in turn. Their gaps are as before.
With 9 sound commitments among 900, all were done within 6 s of the first request. Before, none was after 65 s.

**What failed.** Probing from both ends alone missed whatever had many dead ones on both sides. We then held that any order can be defeated unless the application names each destination, and overlooked that the payload mostly does.

**Cost.** In an outage each probe gives every waiting subject a turn, which writes nothing, and may be a second late. A sound commitment still waits for the next probe.

**Left.** Two dead cranes have no field in common, and a binary payload has no fields. The host then sees the same as in an outage of the whole target, in which trying all is what the breaker is there to prevent.
A model's test run found two more cases, which have no test of their own. A sound crane that failed once at the outage's start erases the common field, and payloads with ten rarely set flags use up a probe for each. After 100 s, none and one of five sound commitments were done.

**Tests.** `host.TestOneDeadCraneBehindASharedActionHoldsUpNoOther`, `host.TestAProbeFindsTheCommitmentThatIsUnlikeThoseThatFailed`. `host.TestTwoDeadCranesBehindASharedActionHoldUpNoOther` is expected to fail.
