# An abandonment forgot who held keys

**Found** by a model's test on real processes. One of four servers was down while keyed lifts were done, and two others were then abandoned. 12 of 49 keys whose fulfilled commitments had survived were granted again, and the crane got each twice.
The reverse showed too: 12 of 49 keys stayed held by commitments that were cancelled as unstarted.

**Cause.** A key's holder is recorded only in the key's shard, which is seldom the subject's. Messages were sent again to a forced shard, but claims and unclaims were not.

**Fix.** The forced shard's leader lists every commitment of the site, and repeats the granted claims and the unclaims of its own keys. A key is freed only by its holder's own settlement.
Until that sweep ends, each new claim is put off while every shard is asked about its key. Neither needs a new format. Format 6 records that the sweep has ended, so a shard that an earlier release forced is swept too.

Two simpler designs were weighed, and not built. With the sweep alone, claims wait for a reading of all history, and for ever if a segment is lost. With the asking alone, every later claim pays.

**Cost.** Each forced shard reads all commitments of the site, and begins again with each new leader until the end is recorded. Meanwhile its claims take up to a second longer, and need every shard. A sweep that fails counts as a stuck queue. It was not timed on a large history.

**Tests.** `backup.TestAnAbandonmentLeavesKeysAsTheirSurvivingCommitmentsDid`, which failed without the fix.
That one passes with the vetting taken out, since its sweep ends first. `backup.TestAUsedKeyIsRefusedBeforeTheSweepComesToItsCommitment` slows the sweep, and then fails.

**What is left.** A key that only lost steps claimed is still free.
