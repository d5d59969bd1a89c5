# The test of a release's disks failed about one run in a hundred

- **Found by** a model's run of the quick tests, and then in 1 of 126 runs of that test.
- **How it showed.** `TestAReleasesDisksOpenWhole` sends to a subject whose outbox is full. It got `unknown` in place of the refusal.
- **Cause, from reading.** The refusal is `overloaded`, so the Go client tries again until the test's 2 s are over. If an attempt is under way just then, it may yet be saved, and `unknown` is the right answer. Why that attempt outlasted the 10 ms that the client leaves for an answer was not traced.
- **Fix.** The test makes one attempt, straight to a server, and wants the same refusal within the same 2 s. It then passed 549 of 549 runs over the three releases.
- **Cost.** None.
