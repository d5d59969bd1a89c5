# A cycle that filled the room for answers stopped its subject every 2 s, with no warning

- **Found by** a long test, after the fix for [subjects that answer each other](subjects-that-answer-each-other-jammed.md).
- **How it showed.** A subject that sent itself two messages for each that it took was stopped and loaded again without end. The status no longer said that its outbox was full.
- **Cause.** A host holds back steps that send once its shard has refused one. That fix exempted steps that take a message, even when it was such a step that was refused. A second refusal in a row stops the subject.
- **Fix.** Those steps are held back too, but only after one of them is refused.
- **Cost.** None.
- **Test.** `node.TestACycleThatSendsMoreThanItTakesShowsAndHoldsUpNoOtherWork`, unchanged.
