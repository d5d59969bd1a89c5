# An echo that went round in messages or polls could not be ended

- **Found by** a model's test run on real processes, and a reading of the code. The loop that a timer begins was a regression from [the ruling](../a-departure-handed-down.md).
- **How it showed.** After a restore, every action of a loop with no timer fell in doubt, and `end-echo` found nothing to end.
- **Cause.** The ruling ended only spent echoes at rest. Only a timer's wait spent one, and a message that goes round is never at rest when its subject takes the ruling.
- **Fix.** The echo of a harmless commitment or a message also counts as spent once the restored site has run for its length. For 10 s after a ruling, the shard takes such an echo off each message that reaches the subject.
  It spares one that may repeat another, one that is sent again after a restore, and all after a later restore.
- **A ruling that waited.** One for an offline tractor could end a timer that it had counted as staying, and that was spent by then. If anything stays, it now covers only what the subject had when it was made.
- **Not taken.** A ruling that stands for good. A `fulfilled` ruling elsewhere could then send the subject work that the earlier site certainly did, days later.
  Taking a millisecond off for each hop would take a slow poll days to spend.
- **Cost.** A ruling writes the subject's row even if nothing is at rest. No journal names the ruling that ended a message's echo. An unrelated echo that comes within those 10 s is ended too.
  The clock does not know that a poll could not run meanwhile, so there the operator's word is all that there is.
- **Tests.** `shard.TestARulingMeetsTheMessagesOfItsMoment`, `shard.TestARulingThatWaitsSparesWhatItCountedAsStaying` and `backup.TestTheEchoOfAHarmlessActionThatWasInTheBackupCanBeEnded`.
  On three real servers, a ring of two subjects and a loop of polls lifted again once ruled on, and their unruled twins did not.
- **Not shown.** A model's run with two sites once saw no new messages after a ruling. They wait behind each parked round, since any may be a repeat, and follow once those are ruled on:
  `backup.TestNewMessagesFollowOnceTheHeldRoundsOfAnEchoAreRuledOn`. No other cause was found.
