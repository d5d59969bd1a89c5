# What a tractor still cannot say of a request id

These were found by a model's reading, and are not fixed.

**Two requests under one id.** A tractor's `GetOutcome` says `SAVED` of the one that it ran, also to the caller of a queued one that never runs. A lookup names no content, and an offline tractor
does not know of the other, so only a linked one could say `id_conflict`, as a server does. That was not built: the caller on board would lose its verdict. A retry gives each its own answer.
`edge.TestALookupOnBoardDoesNotSayThatAQueuedRequestRanWhenAnotherTookItsID` shows it.

**After a restore.** A tractor says `SAVED` of steps that the site has lost, until it links. Nothing that it has can tell it of the restore, and never to say `SAVED` offline would end retries on board.

**After a day switched off.** An id that has left the memory is only a fingerprint, and the site forgets it after its own 24 hours. The fingerprint cannot stand in: a rejected request
has one too, and must be able to run again. The id has then been kept for the 24 hours that are promised.

**Uploads after a salvage** were [suspected](tractor-check.md) of getting a sound chain rejected. Only a descendant of a rejected step is sent as doomed, and
`edge.TestASalvagedChainIsNotRejectedForFollowingOneThatWas` covers it.
