# Commitments to a removed target waited with no warning

**Found** by a model's test run on real processes. A target that was down was renamed. Its breaker's warning went away, and its six commitments stayed open with status well.

**Cause.** Warnings about calls came only from breakers, and a host with no performer makes no call.

**Fix.** A host lists each subject whose commitment it would release but has no performer for, and looks again every 10 s. Status warns of those, and `tessel_subjects_not_running` counts them.

**Cost.** The warning lasts for up to 30 s after its cause.

**Test.** `node.TestStatusWarnsOfCommitmentsWhoseTargetHasLeftTheSettings`.
