# An upgrade's step could not be followed with two sites

- **Found by** a model's test run on real processes.
- **How it showed.** The step said to wait until `tessel status` exits 0 before the next site. It never did, and called the other site's servers silent.
- **Cause.** Without a name, the command covers all sites, and sites of different versions do not link. Only the log said why.
- **Fix.** The step names the site. The status lists each peer that answered with another version. It still exits 1 for all sites, since messages between them wait.
- **Cost.** None.
- **Test.** `transport.TestAPeerOfAnotherVersionIsKnownAsThatUntilItIsLinked`.
