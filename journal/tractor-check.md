# A check of the tractor

## Problem

The [black-box runs](independent-check.md) never filled a tractor's memory of ids, its spool or its disk, and sent nothing large.

## Runs

A throwaway driver ran three servers and one tractor as real processes, with the black-box check's application. Its 24 callers sent ids of about 160 bytes,
so each run filled the memory dozens of times. A fifth of the calls were retries or lookups of any earlier request, and some requests went to the site as well.
Others sent messages, set timers or called the crane. Meanwhile the driver cut the link, killed the tractor or a server, docked, undocked,
and started the tractor under a limit on file size. Every answer was then compared with the journal and the rejected steps.

| seed | how | ids | found |
| --- | --- | --- | --- |
| 1 | 80 s, before the fixes | 242,533 | Fault 1, in 141 answers |
| 1 | 100 s | 208,410 | Nothing |
| 4 | 80 s, with takeovers | 193,776 | Nothing |
| 5 | 80 s, a spool of 2 MiB, and an event of 0.9 MB in one request of 500 | 174,194 | Nothing |
| 6 | 100 s, a state of up to 15 MiB | 161,769 | Nothing |
| 7 | 70 s with takeovers, then a restore while the tractor had unsynced steps | 245,556 | Nothing |
| 9 | 100 s, as seed 7 with the large state | 204,255 | Nothing |
| 10 | 120 s, a spool of 8 MiB, and the large event in one request of 300 | 172,581 | Nothing |
| | One step of 0.9 MB, through a slow proxy | | Fault 5 |

## Faults

Faults 1 to 4 were found by reading the code. Each has a test that fails without its fix, and no stored format changed.

1. **A retry of a saved request was refused for good.** The request had run on board and left the memory, while a copy waited in the inbox. The entry
   that cleared the copy then became its result. `TestTheCopyOfARequestThatHasLeftTheMemoryDoesNotBecomeItsResult`.
2. **A power cut while taking the subject up could make a request run twice.** A large base has a frame to itself, and the upload's progress came in
   the next. A start between the two sent the last chain's rejected steps again, and took their positions for saved ones. It then never learnt the
   site's ids up to there. The progress now comes first. `TestAPowerCutWhileTakingTheSubjectUpHidesNoID`.
3. **A power cut during a salvage had whole steps rejected.** Segments were set aside oldest first, so the next salvage began with later steps.
   `TestAPowerCutDuringASalvageRejectsNothing`.
4. **A lookup said `not_found` of a salvaged request, which was then saved.** `TestALookupDoesNotDenyASalvagedRequest`.
5. **On a slow link, one large step stopped the sync for good.** The server's word on the first piece ended the tractor's allowance for the rest, so
   it took the next piece's crossing for silence and began again. And its heartbeats waited behind the pieces, so after 15 s the server hung up.
   At 100 KB a second a step of 0.9 MB had no verdict after 70 s. At 57 KB it now has one in 17 s, and at 30 KB still none, until fault 8 was fixed. `TestALargeStepIsUploadedOverASlowLink`.

The docs also promised too much: that time for which a tractor is off never counts against an id. After 49 hours off, an id that had left the memory ran again,
since the site had forgotten it. The tractor cannot tell that from the mark of a rejected request, so the docs then stated the limit. It has [since been fixed](bugs/an-id-ran-again-after-days-off.md).

## A second pass

It read the first pass's fixes, and the order of the spool's records and files, and found no further crash window. It proved three suspicions.

6. **A retry could be answered `PROVISIONAL` before its step was flushed.** It reached the host just before its copy was taken from the inbox, and the host's
   lookup then found that step in the memory. With the flush held up, 32 of 90 runs showed it. `TestARetryThatRacesItsCopyIsNotAnsweredBeforeTheFlush`.
7. **A lookup said `not_found` of a lane's earlier request, which was provisional.** It asked the site, which had neither request yet.
   `TestALookupDoesNotDenyALanesEarlierRequestThatIsUnsynced`.
8. **Each end still took a slow frame for silence.** The server now answers while a frame comes in, and counts its bytes as a sign of life. The tractor's
   patience is unchanged. `TestLargeStepsCrossALinkThatOnlyTrickles`.

| Simulated link, with or without TLS | One step of 0.9 MB | 10 of 30 KB | 300 of 1 KB |
| --- | --- | --- | --- |
| 30 KB a second | 31 s | 11 s | 13 s |
| 5 KB | 184 s | 62 s | 74 s |
| 3 KB | 306 s | Not in 5 minutes | Not in 6 minutes |

Hanging up a silent link that still had repeats to send made no difference on the links that were too slow, so it was left out.

`TestAPowerCutAtAnyChangeToTheDiskKeepsThePromises`, under the tag `long`, cuts the power before each write, flush, rename and removal of checkpoints, trims, id files,
docking, rejection, actions, the inbox, a start and a salvage. The disk keeps none or half of what was unflushed; one run also kept all of it. It found nothing.

One suspicion is neither proved nor dismissed. After a salvage of a spool that holds a rejected chain and a later one, a failover that reorders
the later chain's uploads might have sound steps listed as rejected. That needs a damaged disk, after which the promises allow rejections.
