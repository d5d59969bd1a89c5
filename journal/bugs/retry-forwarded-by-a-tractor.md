# After a restore, a dated retry ran again through a tractor

- **Found by** a model's test run on real processes.
- **How it showed.** A docked tractor forwarded the retry, and the crane lifted twice.
- **Cause.** Only a server's gateway held an id against the era. A tractor's link does not pass it.
- **Fix.** The check is in `Dispatcher.Send`, which every request passes, and in the query that every lookup passes. The rule itself is `lane.Forgotten`.
- **Cost.** None measured. A site that was never restored compares one number for each batch.
- **Test.** `edge.TestARetryThroughATractorDoesNotRunAgainAfterARestore`.
