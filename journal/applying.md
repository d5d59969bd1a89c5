# What a replica does with a batch

## Problem

Applying and checkpoints took about 11 µs of a plain step over three replicas, and two thirds of a commitment's 161 µs. A prototype with none of the
rules' bookkeeping did a step in 2.7 µs. The aims were that figure, and 25 µs for a commitment. **Neither was reached.**

"Store alone" is `BenchmarkLayout` in `internal/storage/store`: one replica's applying, checkpoints and merges, 200,000 subjects, 200-byte events, 4 cores, no sealing.
Its figures are for one replica. All machines were AMD EPYC virtual machines. "Busy" ones shared their host with other load, and differ by a fifth from run to run.

## Where it stands

Store alone, 48 shards, on a machine that ran only these four loads side by side. Three runs of each build in turn, in µs of CPU.
The later build ends with "Fetch the filters for a new id or commitment a few commands ahead".

| | Before | After |
| --- | --- | --- |
| A plain step | 5.6, 4.3, 3.7 | 2.9, 3.1, 2.6 |
| A commitment, opened and settled | 52, 50, 42 | 17.7, 16.2, 14.4 |
| A step with a chosen id | 11.9, 10.1, 8.7 | 3.9, 4.1, 3.5 |
| A step and a claim on a key | 18.1, 16.6, 15.7 | 6.8, 6.8, 5.9 |

So over three replicas a step costs about 8.5 µs and a commitment 48, on a machine where they cost 13 and 150.

A step is now half applying and half checkpoints. Applying is 0.15 µs of hashing, 0.2 of decoding, and about twenty parts of 0.02 to 0.1 µs, most of them misses of the
processor's caches. Half of a checkpoint is system calls, and half of all of it is a fixed cost, which 48 shards pay four times as often as 12.
A commitment adds two entries' costs, 5 µs for its rows in memory, 2 for writing them, and 1.5 for merges.

## What each change gained

| Change | Measured |
| --- | --- |
| [Sorted runs](sorted-runs.md). Rows are put in order only when a scan reaches their table, and a checkpoint sorts keys as numbers. | A commitment: 55 and 60 µs to 32 and 35 (busy, 12 shards, one run on each of two machines). |
| Entries, drafts and commitments' rows reuse memory, and keys stay on the stack. The floor of unsettled commitments rises by lookups. Dead rows start no merge in Pebble. | A commitment: 35 to 20 µs (busy, one run). |
| `Insert` says that a key is new, so a row that comes and goes is dropped unsorted. | Within the noise of a run. |
| Eight commands are decoded ahead, and their entries hashed in pairs. | Two hashes of 322 bytes: 586 to 623 ns in turn, 296 to 352 as a pair (three runs). |
| In the same commit, a print is a struct and not an array, and a checkpointer is woken only if it will work. | With the row above, applying a step fell from 1.8 to 1.3 µs (one profile each, on two busy machines). |
| One run for all the rows that are kept for good | Checkpoints of commitments: 7.2 to 5.7 µs (48 shards, one profile each, side by side). |
| A tape's files are written over again. | A test program, CPU a byte: 2.2 ns for a growing tape, 0.80 and 0.91 if old files are deleted, 0.34 and 0.37 if they are reused, and twice the bandwidth. |
| Small tables stay in memory too. | Searching Pebble for queues' rows was 17% of three servers' profile with chosen keys. Their CPU a commitment went from 533 and 567 µs to 272 and 282, but those builds also differ in the next row, in having 24 shards for 48, and elsewhere. |
| Commitments that are open at a checkpoint stay in memory. | Their reads were 3% of a profile. Not timed afterwards. |
| A host's question about a chosen id is answered from the cached head and the filters. | Three busy servers, CPU a step: 65 and 63 µs before, 54 and 55 after. |

## No new header

The plan was a fixed header before each entry, with its epoch, run, position and lane. It was not built. A replica would either trust a header that may differ from its
entry, or compare the two, which is decoding. Decoding a usual entry in place costs only 0.11 µs, and adds no bytes to the log, the links or the tape.
The in-place decoder only chooses memory and calls the generated ones, so there is one set of verdicts, and a test compares the two on damaged entries. Old logs take the same path.

Entries are still copied once, into the table of recent writes. The copy is under 0.07 µs in the profile. Pointing into the log's buffers would have tied the store's memory to frames
that other shards share, so that was not built either.

## Tried and dropped

- **Twice the memory between checkpoints.** A step took 2.8 and 2.7 µs against 3.1 and 3.2, and a commitment 15.7 and 16.1 against 17.7 and 18.5, side by side. It costs 150 MiB at any load, and a longer replay at each start.
- **`O_DIRECT` for tapes.** It took 0.40 ns a byte in the test program, no better than reused files, and sealing and loads would then read from the disk.

Not built: deriving a commitment's index rows only when they are scanned or written out. By the profile it would save about 2 of 16 µs.

## Wrong guesses

- I expected the ten row writes of a commitment to be its cost. It was what each dragged along: a tree that was copied after every batch, a lookup in Pebble for each deleted row, and fresh memory.
- I looked for a step's cost in Go. On a fresh virtual machine the largest part was the kernel's first touch of the page cache, at up to 1.6 µs a step.

## The same verdicts as the first release

The comparison ran outside this repository, so that no old path stays. The source of 09dcc66 made 700 histories of 600 moves each with its own model of honest, stale and faulty hosts.
Half were replayed there in larger batches, with late repeats, damaged steps and jumps of a day. Today's store then applied them with tiny bounds, and with checkpoints and restarts at random.

| Batches' format | Alike |
| --- | --- |
| 1 | 466,968 verdicts, 833,013 answers to queries, and all rows and entries at the end |
| 3 | The same verdicts, and all journals |

No history met a rule that was changed on purpose, so those rest on their own tests. Nor does that model make tractors' uploads; the recorded logs in `internal/shard/testdata` do.
With a filter that wrongly ruled out one key in 64, 29 of 50 histories failed.

Three real servers of 09dcc66, and then of f748e4a, took 68,000 chosen ids and 17,000 commitments, half with keys, and were killed under that load. Today's servers gave every
id its first receipt, found and listed every commitment, and refused every key that had been used. They did so again after 50,000 more steps and another kill. No call was made twice.
