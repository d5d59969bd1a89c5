# A restore always failed under about 17 Mbit/s

**Found** by a model's test run on real processes.

**Cause.** It fetched 17 parts at once, and each had a deadline as if it had the link alone. They ran out together, and began again together.

**Fix.** A call to the archive ends only once it has moved no byte for 15 s. A restore counts its patience from the first failure, and its error names the archive.

**Cost.** A store that trickles holds a call for as long as it does.

**Tests.** `s3.TestCallsThatShareASlowLinkAllEnd`, `s3.TestACallThatFallsSilentEnds`.
