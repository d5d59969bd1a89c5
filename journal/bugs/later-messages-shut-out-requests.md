# A steady exchange of messages shut out every request

- **Found by** a model's test run on real processes.
- **How it showed.** With 3,000 messages of 1 KB going round, all requests were refused as `overloaded`.
- **Cause.** A request waited until a page of the inbox was its last, which never came.
- **Fix.** The host [finds where the inbox ended](../order-of-inputs.md) when the request came, and the request waits only that far.
- **Cost.** Not measured by itself. [The order of inputs](../order-of-inputs.md#cost) has that of the whole change.
- **Test.** `host.TestARequestWaitsOnlyForTheMessagesThatCameBeforeIt`.
