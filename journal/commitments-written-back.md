# Open commitments, written back

## Problem

A kept commitment was 13 row changes on each replica. Most are settled within milliseconds, yet each was encoded, decoded again for the table in memory, and indexed as open.
A successor also read what a subject owes from Pebble, since the table could find a record only by its id.

## What was built

From format 5 a new commitment has no rows until it is evicted, or a checkpoint or a reader needs them.

- **A record is either unwritten, or a copy of its row.** [The plan](a-commitment-has-one-home.md) was to mark any changed record, and have it remember the version whose index rows exist.
  But a commitment that outlives a checkpoint mostly changes only once more, so deferring that saves nothing. It is written through, and no record has two versions.
- **One function turns the rows of one record into those of another.** Writing back calls it with no first record. There is no second set of rules.
- **The copy out of the batch knows only the usual fields.** If its encoded size differs from the original's, the record is written through. So a new field costs time and loses nothing.
  Six were added that same day, and needed no change here.
- **A written record is held encoded,** in about 300 bytes and not 900. That lets a backlog stay in memory.
- **Records are chained by subject,** in order of opening. When the chain is as long as the subject's count, a load reads nothing. Otherwise it is merged with the index.
  After a start, each batch reads 16 more back. Reading them all at the start would delay the shard's return.
- **Alarms are still written through,** since each batch may scan them. A deadline so costs two row changes.

Laying unwritten records over readers' snapshots was not built. Records are reused, so each snapshot would have needed copies. Readers ask for a write-back, as they do for subjects' rows.

## What it gained by itself

`BenchmarkLayout -work commitments -steps 1000000 -subjects 50000 -seal=false`, one replica with its checkpoints. The versions ran side by side on a busy machine.

| | µs for each commitment |
| --- | --- |
| Before anything was written back | 11.8, 14.0, 14.4 |
| Subjects and lanes written back | 12.6, 12.9, 14.1 |
| And commitments | 10.8, 10.8, 11.8 |

That is about 2 µs a replica. `tessel bench --local --server-cores 1 --concurrency 4096 --subjects 100000 --action process`, in turn, gave 104, 108 and 88 µs before, and 85, 88 and 100 after, which is too noisy to confirm it.

**The wrong guess was 11 µs for three replicas.** The three rows that a settlement leaves for good cost more than all that an open commitment had. [Folding](commitments-fold.md) removes those.
Nor were checkpoints the main cause of write-backs: the leader's sweep for pending subjects wrote everything back each second.

## Loads from memory

`TestASuccessorLoadsWhatIsOwedFromMemory` shows that such a load reads nothing. **With 100,000 open, no gain in time away was shown.** `bench/failover --server-cores 1 --rate 5000 --subjects 100000 --faults 4` ran on a machine that was
loaded to three or four times its cores, and rising. The median fault of each run, in the order before, after, none:

| | ms |
| --- | --- |
| 100,000 open commitments, before | 1,244, 2,034 |
| The same, after | 2,165, 3,298 |
| None, after | 164, 143 |

A later pair, which differed only in whether loads may come from memory, gave 7.7 s without and 35 s with, at six times the machine's cores. So all three overloaded pairs were worse with it.
The cause was not found. In those two profiles, reading what is owed fell from 7.3% of the CPU to 3.4%, and the collector rose from 5.9% to 8.8%. Such a load holds the lock that applying needs, which may matter on one starved core.

With 25,000 open on 40,000 subjects, and the machine at 1.4 times its cores, that pair gave 205 and 191 ms without, and 84 and 162 ms with. The full load still needs a quiet machine.
