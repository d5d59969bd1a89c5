# One refused repeat ended a deduplicated action's resending

**Found** by a model's test run on real processes. A first call timed out, and its repeat got a 404. No third call came, though the manual says that only success, a closed key or a ruling ends the repeats.

**Cause.** The host marked the commitment as refused, in memory only. So it stopped until the subject moved.

**Fix.** The mark is gone.

**Cost.** A target that keeps refusing is called every 30 s until someone rules or cancels. It also put off the check, which [was a mistake](repeats-put-off-their-checks.md).

**Test.** `host.TestARefusedRepeatSettlesOnlyAHarmlessAction`. It had asserted that the calls stop; it now requires that a later one fulfils the commitment.
