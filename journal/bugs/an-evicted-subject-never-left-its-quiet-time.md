# A subject that was evicted never left its quiet time

**Found** by `host.TestPromisesHoldUnderRandomFaults`, in about one run of seed 2 in 200. After a calm minute, four commitments still waited for a lease with 173 ms to go.

**Cause.** A host that was short of memory evicted the subject while it waited, which stopped its alarm. Each wake loaded it again. An image counts the quiet time from the shard's last batch, so on an idle shard the wait began anew each time.

**Fix.** A subject that has an alarm set stays in memory through the last 5 s of a quiet time, as it does until its first check.

**Cost.** That memory, for those seconds.

**Test.** `host.TestAQuietTimeEndsOnAHostThatIsShortOfMemory`. Seed 2 then passed 1,584 runs.
