# Small reports shut out a large one

- **Found by** a model's test run on real processes. No release had it: it came with the pacing of reports on slow links.
- **How it showed.** A Go client sent two reports of 1.2 KB a second for a tractor in a lane, each answered after 1 s. One of 80 KB was never sent, and ended `overloaded` after 32 s on idle loopback.
- **Cause.** A report above its link's share went only when no other was under way, and later ones kept passing it.
- **Fix.** Reports wait in order of arrival.
- **Cost.** A report of 1 KiB or more waits behind a larger one that came first.
- **Test.** `client.TestSmallReportsThatAreSlowToBeAnsweredDoNotShutOutALargeOne`, whose large report took 40 s without the fix.
