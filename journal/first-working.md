# The first working version

The tag `first-working` is commit 654e972. Later versions are measured against it with `tessel bench`, whose flags and line of
figures do not change.

These figures are from ebb3005, a few commits earlier and with the same path for a step, on a quiet virtual machine with 32 AMD EPYC
cores and one disk: `tessel bench --local --server-cores 4`, 200,000 subjects, three runs each. No run had an error or a wrong answer.

| Case | Runs |
| --- | --- |
| 50,000/s for 60 s: p50 | 4.2, 4.3, 7.0 ms |
| The same: p99 | 34, 39, 72 ms |
| The same: CPU for each event, over three servers | 186, 185, 191 µs |
| Peak (`--concurrency 4096`, 10 s, on the commit before) | 84,000, 105,000, 101,000 /s |
| Time away after a kill at 50,000/s (likewise) | 229, 413, 651 ms |

The prototype had promised p50 1.0 ms and 368,000/s with the same storage layout. The whole path kept about a quarter of
that rate. A profile at 50,000/s had a third of the CPU in applying entries (Pebble's skiplist alone was
13%), a fifth in system calls, 14% in the garbage collector and 9% in compaction.
