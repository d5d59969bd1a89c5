# A feed never resumed from archived history

**Found** by a model's test run on real processes. At 100 Mbit/s, 23 calls fetched 913 MiB and gave no entry.

**Cause.** Opening checks a hash in every shard within 3 s, each from a whole segment. What had been fetched was forgotten after 10 s, and fetched again for each window.

**Fix.** A fetched segment stays on the disk for a minute after its last use. A leader says each second that it is still fetching, and the feed asks again.

**Cost.** Up to four segments of disk for each shard. A disk that is short of room keeps none, and fetches again for each window.

**Left.** A feed sends no first page until every shard has its segment, so a reader with a short timeout must call again.

**Tests.** `archiver.TestAFeedGetsThroughAnArchiveThatIsSlowerThanAQueryMayBe`.
