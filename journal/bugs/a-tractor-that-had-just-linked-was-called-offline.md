# A tractor that had just linked was called offline

**Open.** While a test of stops was being written, a second tractor's first request was refused as `offline`, though that tractor was linked and held its subject. The test was split in two, which hid it.

It is the product's fault. A shard's leader learns of a link from the report of the server that has it, and reports of new links are 20 ms apart. The tractor's claim does not wait for that.
So the leader finds a holder that it has never heard, and `Fleet.Silent` calls it silent. The first tractor of a test escapes, since a server calls none silent in its first 2.5 s. That is why three tries with two tractors and a new site found nothing.
With a wait of 3 s first, and tractors that link one after another, `edge.TestATractorThatHasJustLinkedIsNotCalledOffline` failed 200 runs of 200: 110 at the second tractor, and all by the twelfth.

The refusal is definite, so nothing is lost or repeated. But clients do not retry `offline`.

None of these was built:

| Fix | Against it |
| --- | --- |
| Refuse only if the fleet knows that lifetime. | Not whole. Twice a second a leader reports each holder that it does not know as silent, which may fall in the same 20 ms. |
| Report each link at once. | Not whole, since the claim can overtake the report. A fleet that links together would also cost a report each. |
| Count a saved claim as hearing the tractor, at the shard's leader. | The most promising. It must not renew a silence when a log is replayed. |
