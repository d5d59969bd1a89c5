# Subjects that answer each other jammed

**Found by** [a model's reading of the code](../host-check.md), and shown by the test below.

**How it showed.** Two subjects each answer the other's messages once. While delivery was stopped, callers filled both outboxes, and they took the room that the first deliveries made. Neither ever drained.
We had thought that this took handlers that send more than they take.

**Cause.** Each needed room in its outbox to take a message, and the other to take a message to have that room.

**Fix.** A step that takes a message may fill the outbox to twice the limit. Requests and timers stop at the limit, so the rest is kept for answers.

**Cost.** Up to twice the live state for such a subject.

**What stays.** A cycle that sends more than it takes, or that other subjects' messages keep feeding, can fill any bounded room. Only dropping a message, or having no bound, would end that.
Bounding answers by bytes alone should let the cycle of `node.TestACycleThatSendsMoreThanItTakesRunsToItsEnd` finish, but not a larger one. It was not built: one outbox could then hold millions of rows.

**Test.** `host.TestSubjectsThatAnswerEachOtherDrainTheirFullOutboxes`. It is a long test, since filling outboxes with JSON takes 9 s. Under the race detector it passed in 118 s, so it had only seemed to hang there.
