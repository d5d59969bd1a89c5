# A discard was confirmed for a request that had run

- **Found by** a model's checker, in its record of requests under load.
- **How it showed.** A parked request was retried on board a tractor, and saved. Its parked copy was still listed as failing. After a dock, an operator discarded it and was told that it would never run.
- **Cause.** A discard did not look at whether a retry had answered the request, and the copy stayed until its next try, up to ten minutes later.
- **Fix.** Such a discard is refused as `wrong_state`, with the position of the answer. The answer also brings the copy's next try forward, which ends it.
- **Cost.** None.
- **Test.** `shard.TestAParkedRequestThatRanOnBoardCannotBeDiscardedAndIsSoonGone`.
