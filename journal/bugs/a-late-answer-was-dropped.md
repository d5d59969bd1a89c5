# A call's late answer was dropped, with its wait or its contradiction

- **Found by** a model's test runs on real processes.
- **How it showed.** A crane reported `FAILED` and then answered its call 200, and no contradiction showed. Another answered 503 with `Retry-After: 60` just after a takeover, and was called again within a second.
- **Cause.** An answer was news only if it moved its commitment, or disagreed with a ruling.
- **Fix.** From format 6, `commitment.OnLateAnswer` makes a setback of the wait, and a contradiction of the answer. Holders, shards and tombstones all ask it.
- **An older tractor** takes such an answer and records nothing, so the shard notes the contradiction for it: `shard.TestALateAnswerThatATractorTakesForNoNewsStillContradicts`. It still misses the wait.
- **Cost.** One step for each such answer.
- **Tests.** `edge.TestACallsAnswerThatContradictsAReportShows`, `edge.TestAWaitThatIsHeardAfterATakeoverIsKept`.
