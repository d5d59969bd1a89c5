# A large state was three times slower than in version 6

**Found by** timing each interface beside version 6. `BenchmarkBlocks` has 200 subjects of a typed kind, each with a map of 300 reports, or 250 KB. It ran at 9,000 steps a second and 930 µs each, where version 6 had 27,600 and 266.

**Cause.** A large state has a [twin](a-handler-that-changed-its-state-corrupted-snapshots.md), and each measuring encoded both and compared the bytes. A slice that JSON has decoded has spare capacity, so each has a patch, and patches come in the order of their addresses.
So the bytes always differed, and the fallback decoded both to compare those: two encodings and two decodings, in the subject's turn. The twin also decoded each event again.
The guard's own benchmark had maps of numbers, which need no patch.

| Option | Outcome |
| --- | --- |
| Put patches in a fixed order | Their order decides which of two places owns shared memory. It would still leave two encodings. |
| Compare only the JSON | Two encodings, and it would miss a write that only a patch shows. |
| Compare the values first, and encode only the twin | Chosen. The fallback already took equal values for equal states, so nothing more passes. A state that may refer to other goroutines' memory is still compared by its encodings. |
| Give the twin the same decoded event | A state that keeps an event's slice would share it with its twin, and a handler's write would reach both. |
| Give it a deep copy | Chosen, for events in which JSON alone makes every reference. Others are decoded twice. |

Plain keys of maps are also spelt without a trip through `encoding/json`, which was a tenth of an encoding.

**After.** 27,300 and 22,700 a second, beside 29,200 and 27,600, on nine busy cores. A twin still doubles the memory and each `apply`.
