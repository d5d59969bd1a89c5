# A server said `not_found` of a request that a tractor had

**Found** by a model's test run on real processes. The request was in its handler on a linked tractor, or provisional on an offline one. Both were later saved.

**Cause.** The server put its question over the mesh, which has no tractors, and took that for a dead host. But a silent tractor is not fenced.

**Fix.** The shard's leader names the lifetime of the tractor that holds the subject, and the server that it is linked to. That server asks over the link.
Only the tractor's own no, and then a second read of the shard, gives `not_found`. Anything else is `unavailable`.

Never saying `not_found` of a tractor's subject would have needed no new message, but a caller could then never learn that a request was lost.

**Cost.** Such a lookup takes a round trip to the tractor. While that is offline, or older than version 4, a server says `unavailable` of every id that the shard lacks.

**Test.** `edge.TestAServerDeniesARequestOnlyOnItsTractorsWord`.
