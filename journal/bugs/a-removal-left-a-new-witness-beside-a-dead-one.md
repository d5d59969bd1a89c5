# A removal left a new witness beside a dead one

- **Found by** a model's test run on real processes, of [the fix for a drained witness](a-new-server-was-paired-with-a-dead-witness.md). Version 3 does not have it.
- **How it showed.** Two of five servers died, a sixth started, and the live witness was removed at once. In 4 of 6 runs repair stalled, and 14 of 35 subjects stopped saving. Nothing was lost.
- **Cause,** inferred. Servers that stay were preferred, so the dead witness was kept beside a new server that had never met it, and which therefore noted nothing.
- **Fix.** In that case servers that are leaving are candidates too. Five of five runs then passed.
- **Cost.** The leaving server serves for one more change.
- **The rest.** An exhaustive model of the choice still had states in which a new server that cannot note was chosen, as with four voters and a dead witness. None was shown on real processes. Every choice now passes one last check, which leaves such a server out and keeps the witness that it was to replace. So a group can have a lone witness for one more change.
- **Test.** `placement.TestALeavingWitnessStaysBesideANewServerThatNeverMetTheOther`, `placement.TestFourVotersAndADeadWitnessGetNoWitnessThatCannotNote`, `placement.TestNoNewWitnessIsChosenThatCannotNoteAndTheChoiceSettles`.
