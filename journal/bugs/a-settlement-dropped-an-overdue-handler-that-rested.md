# A settlement dropped a sound overdue handler that rested, or lacked room

- **Found by** a model's test run on real processes, once. A reading of the code then found the second cause.
- **How it showed.** A tractor was killed from outside four times during an overdue handler of 3.6 s. The next start journaled that as `handler_hung` without running it, and a ruling settled the commitment in the same step. The halt that the handler would have owed was never saved. The same befell a handler whose message found the outbox full.
- **Cause.** A settlement ends the tries of an overdue handler that has failed, and both counted as failures.
- **Fix.** Any refusal that can pass now [puts the handler off](a-stop-dropped-overdue-handlers.md), as only a missing child did. A rest is such a refusal, on servers and workers too. It needs no new format.
- **Not taken.** Keeping the code `handler_hung`: by the shard's rules, one more restart during the rest would count as a second hang, and end the tries of both handlers. Running the overdue handler after the outcome's would break the order that programs rely on.
- **Cost.** The outcome handler waits for the rest, or for room. An overdue handler that is truly deadly holds it up until it is mended, and kills its tractor after each rest, so hourly in the end.
- **What stays.** A settlement still ends the tries of one that ran and panicked, returned an error or hung for 30 s, as the manual says.
- **Tests.** `edge.TestAnOverdueHandlerThatRestsAfterKillsFromOutsideRunsAheadOfTheOutcome`, `host.TestAnOverdueHandlerThatFindsTheOutboxFullRunsAheadOfTheOutcome`.
