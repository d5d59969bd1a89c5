# The warning for a resting performer gave the wrong remedy

- **Found by** a model's test run.
- **How it showed.** The status said to give the host the performer, or to cancel. The host had the performer, and a commitment in doubt is not ended by a cancel.
- **Cause.** A performer that rests is counted with those that are missing.
- **Fix.** The advice covers both: a performer that can, a cancel, or a ruling. Only its words changed.
- **Cost.** None.
- **Test.** `controller.TestTheWarningForAnUnperformedActionAlsoSuitsAPerformerThatRests`.
