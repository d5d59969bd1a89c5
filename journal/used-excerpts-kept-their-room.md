# Used excerpts kept their room

- **Found by** a model's test run, with real servers and a tractor.
- **How it showed.** Requests whose entries only the archive had were retried one at a time, while their subject was on a tractor. The first 64 got their results. The rest were `unknown` for 10 s, though the archive was sound.
- **Cause.** A replica keeps up to 64 fetched excerpts, each for 10 s, so that a command's repeat finds its own. One that had been used still took up its place.
- **Fix.** A new fetch takes the place of an excerpt that has been used. One that no command has had yet is kept, or a slow archive might never answer any.
- **Cost.** A dropped excerpt is fetched again if it is asked for again. With 64 fetches under way or waiting for their repeats, a further command is still told to try again.
- **Test.** `replica.TestAnExcerptThatWasUsedMakesRoomForAnother`. In the same run every retry got its first result.
