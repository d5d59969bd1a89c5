# A subject with many calls under way never called a target that had come back

**Found by** a model's test run on real processes. A subject had 230 slow calls under way, or a tractor kept 256 for a dead target. A second target failed for a few seconds, and got no call from it afterwards.

**Cause.** A regression from the rule that rounds leave a subject 32 slots. Such a subject stayed out of the line for slots, and only the end of one of its own calls woke it.

**Fix.** A subject sits out only while it has a call of that round under way, and it looks again each second. A tractor counts only that action's calls, as its limit does.

**Not enough.** Looking again alone. Other subjects that wait in line for a dead crane would take every probe.

**Cost.** Each action in a round may take one of those 32 slots. A subject that sits out goes through its commitments once a second.

**Tests.** `host.TestASubjectWithManySlowCallsStillReachesATargetThatFailedForAWhile`, `edge.TestATargetThatComesBackIsCalledBesideOneThatIsDown`.
The second passed without the fix at first, since its target could be checked, and each check woke the subject.

**Since.** Rounds are [undone](rounds-flooded-a-failing-target.md), and this rule with them. The tests stay.
