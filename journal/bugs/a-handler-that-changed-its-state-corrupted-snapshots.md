# A Go handler that changed its state corrupted snapshots

**Found by** a model's reading of the defaults. Only `tesseltest` checked.

**How it showed.** A handler gets a copy of the state, but that shares its maps. One wrote to a map and then refused. The write stayed in memory, went into the next snapshot, and outlasted every failover, though no event had it. A TypeScript handler has a private copy.

**Fix.** It depends on the state.

| State | Guard | A write is noticed |
| --- | --- | --- |
| With no map, slice or pointer | None is needed. | |
| Small: up to 24 entries of maps, or 12 KiB of slices | A hash of the memory that it refers to, before and after each handler | At once |
| Larger | The same for 64 to 192 steps ([at first 16](../a-failover-after-another.md#beside-version-6)). Then a twin, which gets every event and no handler. Snapshots are of the twin. | When the two are next encoded. After one write anywhere in the kind, at once. |
| With an interface, function, channel or lock inside a form of its own | A twin from the start. What those refer to may be other goroutines', and reading a map that one writes ends the process. | When the two are next encoded |

The decision stands, as if the handler had had a private copy. The host logs an error, and loads the subject again.

**Cost.** `BenchmarkAStepOfATypedKind`, in µs for a decision and its event, with a snapshot every 256. These are three alternating runs on a machine with a load of 100, so only the larger differences mean much.

| State | Before | After |
| --- | --- | --- |
| Flat | 4.2 to 6.1 | 4.3 to 5.2 |
| A slice of 20 | 4.8 to 5.5 | 4.5 to 4.7 |
| A map of 4 | 4.8 to 5.5 | 5.8 to 6.6 |
| A map of 16 | 4.5 to 6.3 | 8.1 to 10.6 |
| A map of 60, with a twin | 4.6 to 5.0 | 6.1 to 7.0 |
| A map of 1,000, with a twin | 7.2 to 7.4 | 11.4 to 15.7 |

Hashing allocates nothing. A twin doubles its state's memory, which counts against the cache. The kind `log` pays nothing.
Later, usual maps were [read without reflection](../the-host-as-a-state-machine.md#maps), and a step on a map of 16 took 6.9 to 7.9 µs.

Those states had only numbers in their maps. With slices in them, [a twin cost five encodings](a-large-state-was-three-times-slower.md).

**Not taken.**

- A standby that compares each snapshot with its own state, which was the plan. It covers only busy subjects on servers with room, and the bad snapshot is saved by then.
- Hashing up to 64 entries: a map of 60 took 15 to 20 µs, since reflection costs about 100 ns for each entry.
- A deep copy for each handler costs more than two hashes, at any size.
- Failing the step. It is louder, but an upgrade would then stop a program that sorts a slice in place, and a twin could blame only an innocent later step.

**What stays.** A large state's first write can be seen by later handlers until the state is next encoded: about a second after an event, for each 16 KiB, or at a snapshot. So can any write by a later handler of the same step. A cache that a state fills as it is read counts as a write, and costs a load at each step.

**Tests.** `host.TestWhatAHandlerWritesToASmallStateIsDroppedAtOnce`, `host.TestWhatAHandlerWritesToItsStateReachesNoSnapshot`, `fingerprint.TestAPrintChangesWithEachWriteThatOutlastsACopy`.
