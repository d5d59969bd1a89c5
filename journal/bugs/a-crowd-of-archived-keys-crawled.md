# A crowd of archived keys crawled

**Found by** claiming 3,000 used keys again, with their files in a sound bucket that answers in 20 ms. None had a verdict for 24 s, and the last took 84 s. No verdict was wrong, and no release had the fault.

**Cause.** Rows shared the 64 places that were made for old entries, and an excerpt made way once it was used. But a losing claim needs its row twice, the second time with the holder's word.
By then another claim had the place. So each round of tries, up to 4 s apart, read 64 rows and decided next to nothing.

**Fix.** Rows have a queue of their own, with 64 readers, and each stays for 10 s. A crowd of claims also no longer takes the places of steps and uploads.

| 1,000 keys at 50 ms, in simulated time | Until the last verdict |
| --- | --- |
| Before | 52 s |
| Only reading cached pages without a source | Over 60 s |
| Only the queue | 2 s |
| Both | 2 s |

The cached pages gain nothing there. They stay because a seal makes a fetched row void, and a busy shard may seal between any two tries of a claim.
On real servers, in one run each, the 3,000 took 2 s, and 10,000 at 50 ms took 4 s. Of those, 8,169 had still waited after 156 s.

**Tests.** `archiver.TestACrowdOfArchivedKeysIsSoonDecided` and `store.TestARowThatWasReadNeedsNoFileAfterTheNextSeal`.
