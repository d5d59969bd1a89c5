# The Go client resent a burst that was still on its way

**Found by** a model's test run on real processes.

**How it showed.** At 64 KB/s, 91 of 400 requests of 2 KB ended `UNKNOWN`. In a test at 50 KB/s, the client gave up 444 attempts, and sent 1.9 MB for 0.8.

**Cause.** A server answers none of a batch before it has all. One of 256 KiB took 5 s, and a small request is resent after 3.

**Fix.** The client's batches end at 96 KiB.

**What failed.** Adding each large batch's time to its requests' patience ended the resends. But two such batches in a row outlasted the 10 s that a batch may be on its way, and about 90 requests ended refused in two runs of three.

**Cost.** More writes for large requests. It was not measured. A proxy that buffers over 10 s of data still gets the excess refused, and sent again.

**Test.** `client.TestABurstOfSmallRequestsCrossesASlowLinkOnce`.
