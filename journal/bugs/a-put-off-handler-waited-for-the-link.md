# A handler that was put off in a lane waited for the link, and so did its halt

- **Found by** a model's test runs on real processes, in two ways. The first came with [our own fix](a-settlement-dropped-an-overdue-handler-that-rested.md).
- **How it showed.** A tractor in a lane was killed four times during a sound overdue handler, and its drive was then reported done. Neither handler ran after the rest. Or a `SIGTERM` came during a sound outcome handler of 3 s, which did not run after the start. Their halts started only when the link returned.
- **Cause.** Only the shard asked for another try of a handler, through the inbox.
- **Fix.** From format 6 a tractor's step may record such a try unasked. With no link it tries each handler that was put off: by a stop, a rest, a missing child, a lack of room, or another handler of its step. Its checkpoints keep the settled commitments that wait for that. The shard's own call then finds nothing to do.
- **A danger that came with it.** A page of the inbox has copies of settled commitments. One that was read before such a step would have had the handler run again, and the tractor's steps rejected. So a page must now be from after the last retry.
- **Not built.** Taking no step until the handler can run. A stop must record an outcome or leave it in doubt, and a `DONE` on board would have gone unanswered for the whole rest.
- **Cost.** A step in the spool for each try, at gaps that double from a second to ten minutes. A full spool allows one try for each start. After a retry, the inbox's next page waits until that step is saved. `handler_failure` begins with `unavailable` for all handlers that had no turn, where some had `handler_failed`.
- **What stays.** A handler that ran and failed or hung needs the link for its next try, and so does an outcome handler that rests, which counts as hung. Until an upgrade is finished, all do.
- **Tests.** `edge.TestAnOverdueHandlerThatRestsInALaneRunsThere`, `edge.TestAnOutcomeHandlerThatAStopPutOffRunsInALane`, `shard.TestOnlyATractorRunsAHandlerAgainUnasked`.
