# Rejected steps were never listed behind a crowded outbox

- **Found by** a model's test run on real processes.
- **How it showed.** A tractor with many undelivered messages was taken over, and rebooted offline. Its steps from after the reboot were neither saved nor listed, and it never took its subject up again.
- **Cause.** A tractor of the first release can mark an upload as anchored too soon. So with a crowded outbox, the shard took any denied entry past the head for one that had overtaken a held-back upload.
- **Fix.** The relay says when a tractor is of a later release, and its mark is then believed. For the first release, an entry waits only if it can descend from a step of the tractor that holds the subject.
- **Cost.** None. A copy of a first-release disk that has rebooted past the holder's epoch can still wait for the outbox: the shard cannot tell it from the holder.
- **Test.** `shard.TestACrowdedOutboxKeepsNoRejectedStepFromTheList`.
