# `--keep-echo` reached the log of a site of version 5

**Found by** a model's test run on real processes.

**How it showed.** The ruling was asked of an upgraded site, about a subject of an older one. It was ignored there, and a refund was paid twice. When that site was upgraded, replicas that replayed the entry differed from those that had applied it.

**Cause.** A leader screens commands for fields that its format lacks, but version 5 cannot know the nested fields of version 6, and logs them. The gateway relied on that screen.

**Fix.** A shard gives its format with any commitment that may take a ruling, and the gateway screens the ruling by it. One that does not say is older.

**Cost.** A lookup of such a commitment reads one more row.

**Test.** `client.TestAnOlderShardGetsNoRulingThatItWouldMisread` failed without the fix.
