# Other answers paid for a stalled follower's pages

- **Found by** a model's reading, and then a test of the gateway.
- **How it showed.** Small answers on the same connection made a stalled follower's unread pages stop counting towards the bound of 256 MiB. The pages of a follower that had gone went on counting.
- **Cause.** Whatever a connection wrote was taken off its queued answers, whoever's it was.
- **Fix.** An answer counts until gRPC frees its buffer. Such answers are never compressed, since the copy could not be counted.
- **Cost.** A page counts in full until its last byte is written.
- **Test.** `gateway.TestAStalledFollowersPagesCountUntilItGoes`.

gRPC drops a buffer without freeing it if its stream was cancelled a moment before. The collector ends that one's count, which no test shows.
