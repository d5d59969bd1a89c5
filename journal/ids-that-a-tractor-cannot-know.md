# What a tractor cannot say of a request id

These were found by a model's reading.

## Fixed: two requests under one id

**How it showed.** A tractor's `GetOutcome` said `SAVED` of the request that it ran, also to the caller of a queued one that never runs.

**Cause.** A lookup names no content, and the tractor did not know of the other request.

**Fix.** The shard knows at the moment that it saves the step. It says so in the upload's result, before the step counts as saved, and again for a repeat and with the subject's ids.
The tractor writes that down, and answers `id_conflict` as a server does. An earlier guess, that only a linked tractor could know, was wrong: an offline one says `SAVED` only of what the shard has answered.

**Cost.** The caller on board gets its verdict from `Track`, `Await` or a retry. Taking a subject up reads a row for each id that comes with it.

**Test.** `edge.TestALookupOnBoardDoesNotSayThatAQueuedRequestRanWhenAnotherTookItsID`.

## No fix exists

**After a restore.** A tractor says `SAVED` of steps that the site has lost, until it links. Nothing that it has can tell it of the restore, and never to say `SAVED` offline would end retries on board.

**After a day switched off.** An id that has left the memory is only a fingerprint, and the site forgets it after its own 24 hours. The fingerprint cannot stand in: a rejected request
has one too, and must be able to run again. The id has then been kept for the 24 hours that are promised.

**A failure on a tractor before version 4** uses up a queued copy of its request. That tractor calls its failure final once the step is saved, and its code cannot be changed. Each thing that the shard could do was thought through, and none built:

| The shard could | But |
| --- | --- |
| Save the step and keep the copy, even against the step that clears it | The request would run after a final refusal, which is worse. Now both callers get the same refusal, and it is true. |
| Save the step, and keep the copy parked until an operator or an upgrade lets it run | The same, only later. The caller on board may have had the work done under another id by then. A copy that may never run is no more than the refusal. |
| Reject the step, or hold it back | Every later step of the chain goes with it. |
| Queue nothing for such a tractor | Every request through the site passes its inbox, so the tractor would stop working. |
| Pass requests through the inbox, but never answer `QUEUED` | No request could be left for such a tractor while it is offline, as its release documents. One that was queued before it took the subject up would still be used up. |

A second reading found no hole. The failure can be on the tractor's disk before the request is queued, so the shard cannot avoid making both promises. It can then only save the step, reject it, or give no verdict.
A third tried parking the copy, and refusing to queue. The last is safe for new requests only, and would take queueing from every tractor that is not upgraded, to spare a request that is sent both ways and whose handler fails.

`shard.TestAFailureOnAnOlderTractorSparesAQueuedCopy` shows it.

## Not a bug

**Uploads after a salvage** were [suspected](tractor-check.md) of getting a sound chain rejected. Only a descendant of a rejected step is sent as doomed, and
`edge.TestASalvagedChainIsNotRejectedForFollowingOneThatWas` covers it.
