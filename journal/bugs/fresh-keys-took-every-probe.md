# Commitments with fresh keys took every probe

**Found by** a model's test run on real processes. A subject owed three calls to a crane that answered 503, and then one to a crane that came back. Each check closed its key. The first two took every probe for 200 s.

**Cause.** The [longest wait goes first](a-busy-crane-took-every-probe.md), but a commitment that left doubt lost its time. All such waits were then equal, and the subject went through them in order.

**Fix.** The wait counts from the fresh key or the hand-back.

**Cost.** None that is known.

**Test.** `host.TestASubjectsCommitmentsThatGetFreshKeysTakeTurnsToProbe`.
