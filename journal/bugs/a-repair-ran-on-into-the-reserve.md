# A repair of history ran on into a full disk's reserve

**Found** as a lead in a model's test run, and shown on a simulated disk only.

**Cause.** Only the survey, every 500 ms, asked whether the disk was full. Meanwhile the fetchers went on through their queue, at up to 2 GiB/s. A disk under 8 GiB has a reserve of only an eighth.

**Fix.** Each fetcher asks before it takes a segment.

**Limit.** The room is measured every 100 ms, and four segments may be on their way. That can still exceed the reserve of a very small, fast disk, whose writes then wait for room.

**Cost.** None.

**Test.** `node.TestARepairStopsAsSoonAsItsDiskIsFull`.
