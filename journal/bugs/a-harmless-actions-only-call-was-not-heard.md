# Reports on the only call of a harmless action that did anything were refused

- **Found by** a model's test runs on real processes.
- **How it showed.** A gateway answered a long action's first call with 504, and the busy target put the repeats off. Its `WORKING` and `FAILED` got `wrong_state`, and the calls went on.
- **Cause.** Only `DONE` spoke for an earlier release, and a repeat replaces the release even if it does nothing.
- **Fix.** From format 6 every report on an earlier call counts. The acceptance names the latest call that is known to be at work. The failure of a call before that one is only shown, and so long as an earlier call is at work, a repeat's refusal cancels nothing. A commitment's read says by which format its shard judges, so that a gateway answers as the shard will.
- **Left.** Before the finish, and on an older tractor, such a report is still only shown as a stray.
- **Cost.** A release's three numbers in such an acceptance. A repeat that is on its way when `FAILED` comes may still do the work, and its `DONE` is then a contradiction.
- **Tests.** `edge.TestAReportOnAHarmlessActionsOnlyCallCountsAfterARepeatWasPutOff`, `commitment.TestAnEarlierHarmlessCallFailsItsCommitmentUnlessALaterOneIsAtWork`.
