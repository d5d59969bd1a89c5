# A full outbox lifted the bound on a request's age

- **Found by** a model's test run on three real servers, which followed up four late requests in a record of an overloaded site.
- **How it showed.** A request with `queue_seconds: 2` sent a message while its subject's outbox was full, and then waited behind the inbox. Its caller heard `UNKNOWN` at 5 s. It ran at 27 s, or at 82 s with a longer backlog, and a crane lifted.
- **Cause.** A request whose step the shard had refused was spared both checks of its age, since its refusal was to go in the journal with no handler run. That is true only of a final refusal. After a retryable one the handler runs again.
- **Fix.** Only a final refusal spares it. The same function decides that and the veto of the handler.
- **Cost.** Such a request ends `UNKNOWN`, and its caller must send it again.
- **Test.** `host.TestARequestThatMetAFullOutboxDoesNotRunAfterItsTime`. On real processes the request no longer runs.
