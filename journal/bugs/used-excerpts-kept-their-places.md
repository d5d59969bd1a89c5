# A shard answered only 64 old retries in 10 s

- **Found by** a model's test run on real processes, during an upgrade.
- **How it showed.** Requests of a tractor's subject, whose entries only a sound archive had, were retried through a server. The first 64 got their results, and the rest were `unknown` for 10 s.
- **Cause.** A shard keeps 64 fetched excerpts, each for 10 s, so that a command which did not wait finds its own when it is repeated. One that had been used kept its place too.
- **Fix.** An excerpt that a command has had makes way for a new one.
- **Not chosen.** Dropping any that is fetched. With a slow archive, commands could then drop each other's before they came back.
- **Wrong guess.** The first test saved its requests on the tractor, and passed without the fix. It needs requests that ran ashore.
- **Cost.** Past 64, a second repeat may fetch again.
- **Test.** `edge.TestManyOldRetriesForATractorsSubjectGetTheirFirstResults`.
- **Unit test.** `replica.TestAnExcerptThatWasUsedMakesRoomForAnother`.
