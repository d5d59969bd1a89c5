# A leap left the inbox's floor behind

- **Found by** a model's test run on real processes. The [leap](an-abandoned-items-step-took-a-new-one.md) had caused it.
- **How it showed.** After a power cut, a sound subject with a backlog was set aside when its worker had been killed four times, though it handled messages between the kills.
- **Cause.** A trial is excused if the inbox's floor has moved, and that moves only when the item just above it is taken. Sequences leapt, and the floor did not.
- **Fix.** An item that comes to an empty inbox sets the floor just below itself, from format 4 on. An inbox that has items at the leap already follows the gap.
- **Cost.** None. The floor is in the subject's row, which that batch writes anyway.
- **Test.** `shard.TestATrialInWhichTheInboxMovedOnIsExcusedAfterALeap`.
