# After a restart, a commitment that was called off stayed open

- **Found by** a model's test run on real processes.
- **How it showed.** After a worker's restart, 9 to 37 of 400 followers of a cancelled lift stayed open.
- **Cause.** The chore that cancels them waited for a finding's trial to end. The subject then looked idle, and forgot that the chore was due. A release or a check could be lost the same way.
- **Fix.** A subject with a chore due is busy.
- **What failed.** Once inputs could pass one that waits, this test spun: a finding began a trial in each turn while it waited for a read, and the chore asked for another turn. A finding now begins its trial last.
- **Cost.** Not measured.
- **Test.** `host.TestAChoreThatWaitsForAnotherInputsTrialIsNotForgotten`.
