# A new subject's deadly first message killed every worker

**Found** by a model's test run on real processes. One message killed ten workers of ten, one a second. An old event that overflowed the stack in new code did the same.

**Cause.** A host that was over 30 s old suspected a subject only if its last holder had died. Each victim died before it saved a step, so none ever held it.

**Fix.** Each process remembers those that it lost in the last 30 s. A shard's leader tells the next host of a vacant subject if any of them, other than its last holder, may have died.
That host then suspects its inputs, and the rebuilding of its state too. Remembering where each subject was last placed would be more exact, but that memory dies with a leader that is itself the victim.

**Cost.** For 30 s after a death, any subject that is taken up for a message, a timer or a retry pays a trial's round. The dead host's own subjects pay no more than before.
A rebuild that kills first the holder's successor costs six processes with the holder, not five.

**Test.** `node.TestASubjectThatKillsWorkersBeforeItsFirstStepThereIsSetAside`.
