# A host took back a subject that it was yielding

- **Found by** the long tests, once [a second flush](a-damaged-log-end-passed-for-a-torn-write.md) had shifted their timing.
- **How it showed.** A slow server that had given up a shard's subjects began a new epoch of one, and its step was fenced. Nothing was lost.
- **Cause,** inferred. Until it has applied a yield, the leader sends requests on to the holder. The host took those for the leader's choice of its new run.
- **Fix.** A request that comes before the yield is answered lets no epoch begin, and goes back to the leader.
- **Cost.** Not measured.
- **Test.** `node.TestASiteRoutesAroundASlowServer`, with late packets on three servers. It failed 20 runs of 30 without the fix, and none with it.
