# The retries of failed outcome handlers shut out requests

- **Found by** a model's test run on real processes.
- **How it showed.** With 8,000 failing handlers, 3 sound requests were saved in 40 s, and 11 were refused.
- **Cause.** Each retry needs its settled commitment from the shard. The host waited for every step in flight and then for one read, so retries came back faster than they were taken.
- **Fix.** A read waits only for steps that change its own commitment, and the next 128 items' are read with it. The same run saved 68 requests, and refused none.
- **Cost.** Not measured by itself. [The order of inputs](../order-of-inputs.md#cost) has that of the whole change.
- **Test.** `host.TestTheRetriesOfManyFailedHandlersLeaveRoomForRequests`.
