# A stop or a move dropped overdue handlers

**Found by** a model's test runs on real processes. A tractor got `SIGTERM` with 8 calls that ended after their deadline, and an overdue handler of 1.5 s. It ran for 2 to 4 of them.
A model's reading then found the same on servers and workers: at an operator's move, and when the outcome handler in the same step hung.

**Cause.** A step that is decided again without its handlers records each as failed. A settlement ends an overdue handler's tries, so only the outcome handler ran again.

**Fix.** The commitment records that its overdue handler was put off. The step that settles it, or that runs its outcome handler again, runs the overdue handler first.
A settlement still ends the tries of one that failed by itself, hung for its full 30 s, or whose retry the shard refuses, so that it cannot keep the outcome from its subject.

**What failed.** An [earlier fix](a-tractors-stop-waited-for-outcome-handlers.md) ran overdue handlers during the stop while it had time. That covered neither slow ones nor the end of the minute, and is gone.

**Cost.** One field in a commitment and its changes. On a tractor those handlers run after the next start, and [needed a link](a-put-off-handler-waited-for-the-link.md). The stop above takes 5 s, where it took 15.
A tractor before version 4 does not know the field, and runs only the outcome handler.

**Tests.** `edge.TestOverdueHandlersThatATractorsStopHadNoTimeForRunLater`, `edge.TestAnOverdueHandlerThatWasPutOffAndHangsDoesNotHoldUpTheOutcome`,
`host.TestAnOverdueHandlerThatAMoveCutsShortRunsOnTheNextHost`, `host.TestAnOverdueHandlerIsNotLostWithAStepWhoseOutcomeHandlerHangs`.

## A refused outcome took the overdue handler with it

A model's reading found that when the shard refused the step that ran both handlers again, the overdue handler was blamed, whichever decision was at fault.
It now runs alone first, and is blamed only if that step is refused too. That costs one more refused step. It was shown only with a shard that a test made refuse.

**Tests.** `host.TestAnOverdueHandlerIsNotLostWithAnOutcomeHandlerWhoseDecisionIsRefused`, `host.TestAnOverdueHandlerWhoseDecisionIsRefusedDoesNotHoldUpTheOutcome`.
