# A second reading of the request path

The batched request path, the wait for settlements, the JSON scanner and the HTTP client were read by a model that wrote none of them. It asked of each piece what happens
if a queue is full, a buffer is reused, a handler hangs, an answer is late or the leader changes. Each fault below had a failing test before its fix.

| Fault | Fix |
| --- | --- |
| A tractor forgot [which requests are queued](said-to-be-queued.md#a-retry-on-board) at a reboot after a checkpoint. A retry that failed on board then used up a request that had been called `QUEUED`. | The checkpoint lists them. |
| Receipts that wait for settlements were limited by number alone. Each may hold a reply and settlements of 1 MiB, and 131,072 may wait. | They share 256 MiB. Past that, a large one is answered at once. Refusing it was no option, since its size is known only once its step is saved. |
| The HTTP client's reader had 1 KiB, and net/http's parser fails on trailers that do not fit. A call that had succeeded was then in doubt. | 4 KiB, as in net/http. |

The first showed only once the test's failing handler also failed after a snapshot. A reboot alone had passed, because the spool's replay rebuilt the list.
A tractor also did not note a queued request whose id it had chosen itself. That was changed with it, and has no test.

The decoder of request batches had no fuzz test, and now has one. The JSON scanner had three. HTTP replies are parsed by net/http.

## Cleared by reading

- The indexes and tags of a batch survive refusals in its middle, sorting by shard, and a change of leader while the host has it.
- Steps and arrivals that wait behind a hung handler are sent on by the crew's watch.
- A host's listeners are keyed by commitment id alone, and those ids are unique within a host.
- The HTTP client says "not sent" only before its first write, and never writes a call twice.
- A trial's alibi comes only from a later lifetime of the same server.
