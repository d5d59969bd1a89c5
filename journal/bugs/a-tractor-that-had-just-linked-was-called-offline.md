# A tractor that had just linked was called offline

While a test of stops was being written, a second tractor's first request was refused as `offline`, though that tractor was linked and held its subject. The test was split in two, which hid it.

It was the product's fault. A shard's leader learned of a link from the report of the server that has it, and reports of new links are 20 ms apart. The tractor's claim did not wait for that.
So the leader found a holder that it had never heard, and `Fleet.Silent` called it silent. The first tractor of a test escapes, since a server calls none silent in its first 2.5 s. That is why three tries with two tractors and a new site found nothing.
With a wait of 3 s first, and tractors that link one after another, `edge.TestATractorThatHasJustLinkedIsNotCalledOffline` failed 200 runs of 200: 110 at the second tractor, and all by the twelfth.
A tractor that came back after a silence met the same, just after its steps were saved: `edge.TestATractorThatHasJustComeBackIsNotCalledOffline` failed 30 of 30.

The refusal is definite, so nothing was lost or repeated. But clients do not retry `offline`.

| Fix | Verdict |
| --- | --- |
| Refuse only if the fleet knows that lifetime. | Not whole. Twice a second a leader reports each holder that it does not know as silent, and it does know one that comes back. |
| Count a saved claim as hearing the tractor, at the shard's leader. | It looked the most promising. But it must read commands on the hot path, must not renew a silence when a log is replayed, and cannot say which server has the link. |
| Report each link at once, to all servers. | A fleet that links together would cost a frame for each tractor and server. |
| Tell only the shard's leader, before the link's first call is read. | Chosen. It costs one frame for each link that comes into use. |

**A wrong guess** was that the claim can overtake such a report. It can if the reporting goroutine sends it. Two processes share one connection, so it cannot if the link's own reader does.

**Another** was to send the test's request as soon as the tractor's status says `Online`. That failed most runs with the fix too: the tractor says so when it picks a link, before any server has its word. The test now waits until the site has saved a step.

If the shard changes its leader within those 20 ms, or the frame is lost, the next report tells it, as before.

## A lookup that wrote

`Fleet.LinkedTo` used the function that adds a missing record, under the read lock. Two lookups of an outcome could then write one map together, which ends the process.
The empty record also made a leader take the tractor for known, so it did not report that holder as silent, with its lease. This was found by reading, and `liveness.TestAskingWhereATractorIsLinkedAddsNoRecordOfIt` shows the record.
