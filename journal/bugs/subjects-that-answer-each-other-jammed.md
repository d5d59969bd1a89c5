# Subjects that answer each other jammed

**Found by** [a model's reading of the code](../host-check.md), and shown by the test below.

**How it showed.** Two subjects each answer the other's messages once. While delivery was stopped, callers filled both outboxes, and they took the room that the first deliveries made. Neither ever drained.
We had thought that this took handlers that send more than they take.

**Cause.** Each needed room in its outbox to take a message, and the other to take a message to have that room.

**Fix.** A step that takes a message may fill the outbox to twice the limit. Requests and timers stop at the limit, so the rest is kept for answers.

**Cost.** Up to twice the live state for such a subject.

**What stays.** A cycle that sends more than it takes, or that other subjects' messages keep feeding, can fill any bounded room. Only dropping a message, or having no bound, would end that.
`node.TestACycleThatSendsMoreThanItTakesRunsToItsEnd` is expected to fail.

**Why no bound will do.** Take a subject that sends itself *f* messages for each that it takes, for two rounds. They arrive in order, so it takes all *f* of the first round before any of the second.
By then it has sent *f*² that it has not taken. Whatever the room, a cycle with a larger *f*, or more rounds, exceeds it. The step that would do so must then wait, drop a message or pass the bound.
Only that step can make room, so its wait never ends. Reading the queue from the journal would only move the unbounded queue to the disks.

**Tried.** "Try bounding the answers in an outbox by bytes alone" let that test's cycle finish. With 1 KiB in each message the same cycle jammed at position 260, with 124,060 undelivered.
It was reverted, since it only moves the bound, and one outbox could then hold millions of rows.

**Test.** `host.TestSubjectsThatAnswerEachOtherDrainTheirFullOutboxes`. It is a long test, since filling outboxes with JSON takes 9 s. Under the race detector it passed in 118 s, so it had only seemed to hang there.
