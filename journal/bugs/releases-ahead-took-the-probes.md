# Releases ahead took a tractor's probes

- **Found by** a model's test run on real processes.
- **How it showed.** A crane came back, and got no call for 238 s: 30 s for each lift that was booked for later.
- **Cause.** Any slot that was taken under an open breaker was its probe, even one whose call had to wait for a time or for another commitment.
- **Fix.** A release ahead is no probe. It asks the breaker when its call is about to begin.
- **Cost.** None.
- **Test.** `edge.TestReleasesAheadTakeNoProbes`.
