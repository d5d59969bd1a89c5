# A benchmark waits for a holder

One run of `tessel bench --local --kill-at 9s`, on an overloaded machine, printed nothing in four minutes. Five more ended as usual. It left no logs, so **its cause is inferred.**

Before the load begins, the benchmark picks its victim: the host of its first subject. It waited for that subject to have one. But an idle subject whose run was fenced gets none until its next request,
and a false suspicion while the subjects are created does just that. A test with a kill in its place waited for ever too. The benchmark now takes the shard's leader instead.

The first suspect was [sealing from memory](../sealing-from-memory.md), which was new, and lets applying wait for checkpoints that wait for seals. But a checkpoint stops waiting at 168 MiB, and applying waits only at 224.
