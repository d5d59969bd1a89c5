# A second reading of applying and the store's rows

Applying in place, the sorted runs, the small tables, reused tape files and resending were read in a pass of their own.
The questions were whether replicas can differ, whether a row can be missed or come back, and what a power cut or a reused buffer does.

## Found

The machine kept a batch's excerpts after `Apply`, which promises to keep nothing that points into a batch. Queries that are answered from memory then read them.
No server gave a wrong answer by it, since the log's buffers are never reused. `store.TestAnAnswerFromMemoryReadsNothingOfTheLastBatch` changes one, and got another request's receipt. `Apply` now drops them.

## Cleared

| What | How |
| --- | --- |
| Runs, merges, filters, small tables, `Insert` and discarded generations | A new test writes random rows to a shard and to a map, through checkpoints, copies and power cuts. It passed 120 seeds, and keeps 3. The test of twin shards passed 60 seeds of 900 rounds. |
| Resending, and a queue's first and last parcel | A new test repeats and delays commands while the receiver is restored. It passed 500 seeds, and keeps 20. |
| `Insert` for unsettled, released and pending rows | By reading, also against the first release's source. The tests' tables panic on a wrong hint. |
| The memo, a step that brings its grant, and the decoder's spare memory | By reading. |
| Reused tape files | By reading. No read goes past the tape's end, and the folder is flushed between a rename and the first write. |
| Stores of earlier releases | By reading. Their rows count as the oldest run, and a queue's row may lack its last parcel. |
| SHA-256 in pairs | Its test covers every length that the assembly takes. The fallback passes with `-tags purego`, and builds for arm64 and 386. No processor without the instructions was at hand. |

The power cuts of the first test come after a checkpoint, while a merge may be under way. Cuts inside a checkpoint are left to the earlier tests.
