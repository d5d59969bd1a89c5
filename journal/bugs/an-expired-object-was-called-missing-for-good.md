# An expired object was called missing for good

- **Found by** seeded day 51, whose site did not recover.
- **How it showed.** The status said that two objects in the archive were missing, and went on saying so. Nothing was lost: both had expired.
- **Cause.** A shard had just moved off a server. Its old replica had not heard of the next cut, read those segments, and found them gone. The replica was then deleted, and only a replica can say that a segment has expired. So the note stayed until that server restarted.
- **Fix.** A server that has no replica of a shard forgets a missing object that it could not mend. The shard's leader finds any that is truly lost, when it next lists the archive. A damaged one is still remembered, since no listing shows it.
- **Cost.** A loss that only that server had noticed can go unreported until the leader's hourly listing.

Asking the leader whether the segment has expired would close that gap. It needs a new query, and was not built.
`archiver.TestAServerThatHasGivenUpAShardForgetsItsMissingObjects` has the rule, and that day passes with it.
