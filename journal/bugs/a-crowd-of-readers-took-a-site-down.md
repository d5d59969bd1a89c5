# A crowd of readers took a site down

- **Found by** a model's test run on real processes.
- **How it showed.** 1,500 followers began together on one journal of 1 MiB. Servers passed 3 GiB, fell silent and lost their shards, and the followers did the same to the next leader. Two finished.
- **Cause.** Each read had a goroutine that decoded its own page, and a page was counted only once it was finished. Clients gave up and asked again while their first pages were still being built.
- **Fix.** A leader builds callers' pages in turns, which it gives before anything is decoded: journals, descriptions and listings, from any server. One subject's readers get half of the turns. A read that has none within a second, well inside its asker's patience, is `overloaded`. Loads and lookups by id take no turn, and callers' reads from other servers have places of their own.
- **Cost.** Callers' pages get half of a server's cores, and one subject's a quarter. On a slow disk that is also how many are read at once.
- **Test.** `replica.TestACrowdOfReadersIsServedInTurnOrRefused`, `archiver.TestPagesThatWaitForTheArchiveAreFewAndHoldUpNoOther`, `route.TestReadersFromOtherServersTakeNoPlacesFromLoads`. On real processes all 1,500 finished in 14 s, under 600 MiB, and no write failed.

A plain turn would have let a hung archive stop every reader. So a page that turns to another source trades its turn for one of 32 other places, or does without that source.
