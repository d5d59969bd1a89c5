# An outcome handler undid the cancel that led to it

**Found by** a model's test run on real processes.

**How it showed.** A message, a timer or a request cancelled a lift that had not started. The lift's outcome handler hung, or retired a subject that had parked work.
The input that cancelled was parked or refused, and the crane lifted.

**Cause.** The outcome handler runs in the step of the cancel. When a step was lost, to a hang or to its shard's refusal, the next try ran none of its handlers.

**Fix.** The next try fails only the handler at fault: the one that hung, or those that retire. If the shard's refusal names no fault, the step's first handler runs alone, and fails only if that is refused too.
After a second hang in one step, the handlers that follow are put off to steps of their own. What a lost step cancelled is not released until its next try is saved, or for a minute.

**What failed, or was not taken.** Handlers are not told apart by their place in the step, since a deadline may pass during a hang and add one.

**Cost.** The sound handlers of a lost step run again. A step with two hung handlers takes a minute.

**Tests.** `host.TestACancelIsSavedWhateverItsOutcomeHandlerDoes`, `host.TestAStepWaitsForTwoHungHandlersAtMost`.
`host.TestAQueuedRequestThatIsLostInAnOutcomeHandlerIsNotRunWithoutItsCommand` demanded that such a request be parked. It now demands that its decision be saved.
