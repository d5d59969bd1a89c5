# A report that was recorded on board was answered as unrecorded

- **Found by** a model's test run on real processes. Version 5 has it too.
- **How it showed.** A large `DONE` at a tractor waited 2 s and got `unavailable`, though its step was on the disk. Nothing was lost.
- **Cause.** The step brought a checkpoint, which sheds settled commitments. The call then found none to answer with.
- **Fix.** A checkpoint keeps each commitment on which a report waits.
- **Cost.** That checkpoint has the report's data once more.
- **Test.** `edge.TestDoneWhoseStepBringsACheckpointIsAnsweredWithItsState`.
