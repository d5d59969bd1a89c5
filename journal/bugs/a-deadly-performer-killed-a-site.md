# A deadly performer killed a site for ever

- **Found by** a model that tested real processes.
- **How it showed.** A `Check` that overflowed its stack killed 167 servers in 100 s, or a tractor 180 times in 3 minutes. Such a `Do` of a deduplicated action killed a server every 10 to 20 s.
- **Cause.** Trials covered handlers only. Each new host checked or repeated the commitment again.
- **Fix.** A host that suspects a subject saves a trial before its first check, and its first repeat, of each commitment. A tractor counts the call as a death beforehand, and clears it after.
  After four deaths the call rests, at tenfold gaps, and the status names it. The subject goes on, and a new build tries at once. The cases above now cost 6, 5 and 6 processes in 3 minutes.
  - Calls are long, so many are under way at any kill. Running them one at a time, as handlers' last trials are, would hold thousands up. So each subject's rest is stretched by a factor of its own, from 1 to 2.
  - A call that lasts two minutes is cleared, or an action that takes hours would be blamed for every kill.
- **What failed.** With a factor for each commitment, a subject with 40 deadly ones cost 31 processes in 3 minutes, since each was tried alone. A subject's suspected calls now share its longest rest, and the same case cost 10.
  Watching a commitment's very first check made it wait for the shard, to no purpose.
- **Cost.** After a death, and in a host's first 30 s, each such check or repeat waits for one more save. On a tractor it costs two flushes. A sound call that was under way at four kills in a row waits one to two minutes.
- **Not covered.** A call that kills only after two minutes, or only some of the times, costs a process each time. A tractor's resting call shows only in its log.
- **Tests.** `host.TestAPerformerThatKeepsKillingItsHostIsCalledAtGrowingGaps`, `host.TestACallThatOutlastsManyKillsIsNotBlamedForThem`, `edge.TestATractorRestsACheckThatKeepsKillingIt`.

A death after two minutes is [now counted too](code-that-killed-after-it-hung.md).
