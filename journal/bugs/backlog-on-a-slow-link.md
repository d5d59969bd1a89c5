# An archive's backlog never cleared at 10 Mbit/s

**Found** by a model's test run on real processes. In 300 s, 357 MiB crossed the link and no segment arrived.

**Cause.** Uploads shared the link, and all ran out of time together.

**Fix.** A write's deadline measures silence too. That is not enough for one that fits in the network's buffers and so shows no progress. So after a timeout large writes go one at a time, and more as they prove quick.

**Cost.** After a hang, a backlog starts to clear more slowly.

**Tests.** `s3.TestCallsThatShareASlowLinkAllEnd`, `s3.TestWritesThatShowNoProgressTakeTurnsAfterATimeout`.
