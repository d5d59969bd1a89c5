# A tractor exited when its disk was full

- **Found by** a model's reading of the manual.
- **How it showed.** The first write with no room ended the process, so it uploaded nothing, answered no lookup and let its lease lapse.
- **Cause.** Every failed write was fatal.
- **Fix.** A write that finds no room is repeated whole each second. Meanwhile new requests are refused as `spool_full`, those that were decided wait, and what is on the disk is uploaded.
- **Not done.** A reserve, so that a spool which has itself filled the disk could be trimmed after its upload. That needs a checkpoint, and so room. A start needs room too.
- **Cost.** The wait had no bound, and the site was not told of it. That was [mended later](a-full-tractor-held-its-subject.md).
- **Test.** `edge.TestATractorWaitsForRoomOnItsDisk`.
