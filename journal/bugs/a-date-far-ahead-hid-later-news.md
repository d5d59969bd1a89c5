# A date from clocks that were far ahead hid later news

- **Found by** a model's reading of the code, after [a related fix](an-acceptance-kept-a-wrong-clocks-date.md). Tests showed both cases; no real processes did.
- **How it showed.** A target's wait that was dated 48 hours ahead was ignored, but its next `Retry-After` was not saved, so a move would have lost it. An acceptance with such a date kept a tractor's later word of work from crossing a ruling.
- **Cause.** Each took the later date for the later news.
- **Fix.** A saved date that no right clock could have given counts for nothing in those comparisons.
- **Cost.** While most clocks are far behind, a right date looks like that too. An older word of work may then raise a false warning.
- **A wrong guess.** The shard's tests first failed with the fix too, since their usual way to apply a command hides the wall clock.
- **Tests.** `edge.TestAWaitThatWasDatedFarAheadKeepsNoLaterOneFromBeingSaved`, `shard.TestAWaitThatIsDatedFarAheadHidesNoLaterOne`, `shard.TestAnAcceptanceThatIsDatedFarAheadHidesNoWordOfWork`.
