# A large report was cut off on a slow link

- **Found by** a model's test run, once: 500 KB at 100 KB a second was applied, and not acknowledged. In memory, one that a docked tractor passed on had no answer after 9 s, though it crosses in 5.
- **Cause.** The Go client and the gateway each gave an attempt 3 s, whatever its size. The gateway then read the commitment back over the same link, with the whole answer in it.
- **Fix.** Both allow for the data, as they do for a request. The gateway reads the commitment without its payload and answers.
- **Cost.** The client takes longer to leave a server that is cut off with such a report: 2 s for each 50 KB.
- **Tests.** `edge.TestALargeReportIsAcknowledgedOverASlowLink`.
