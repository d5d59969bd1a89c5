# The Go client dropped pages that were still arriving

**Found by** a model's test runs on real processes, once with a feed and once with a read.

**How it showed.** At 100 KB/s, `tessel feed` printed nothing in 100 s while its links carried 19.6 MB. At 200 KB/s, `journal verify` failed on any journal of over one page.

**Cause.** An attempt was given up after 1 s, or 2.5 s for a page of a stream, in case its server was cut off from its peers. That measured total time. The patience should have grown, but a feed's
empty first page set it back.

**Fix.** An attempt waits on while a large message is arriving on its link. The same runs now carry 1.7 MB in 17 s, and 2.3 MB in 12 s.

**Cost.** A call whose server is cut off from its shard waits longer if other large answers keep arriving on that link: until they pause, or 64 MiB have come.

**Test.** `TestALargePageCrossesASlowLinkOnce`. `TestAReadLeavesAServerThatIsCutOffThoughItsLinkIsBusy` guards the other side.

**Not taken.** Counting any byte as progress would never leave a server that is cut off, since its heartbeats and receipts still come. gRPC does not say which stream a byte is for, so
small messages are subtracted as they are decoded.
