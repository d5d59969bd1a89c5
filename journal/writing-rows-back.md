# Writing rows back

## Problem

In version 4 each replica wrote about ten rows for a commitment and deleted three. Most were replaced or gone within milliseconds, long before a checkpoint.
A throw-away patch that never wrote subjects' and lanes' rows saved 8 µs of 94. Two things stood in the way of doing it properly.
The trail summed every write, so no cache could spare one. And queries, digests, copies and backups read snapshots of the rows, and never see the machine's memory.

## The trail

| Option | Why, or why not |
| --- | --- |
| Sum only entries' hashes | A replica whose head or lane went wrong would pass until a slice came upon that row. |
| Sum verdicts too | Replicas differ in which sealed entries they can read, and so in what they say to an old repeat. |
| Sum a row when it is written back | That depends on evictions, readers and checkpoints. |
| **Ignore all writes to the deferred tables, and note each change** | Chosen. It goes by the key, so no path that writes can get it wrong. |

A head's note covers its whole row, as the write did, so a wrong head shows at its next change, though it is never written. A fault between a note and the write is left to the slices, as a fault in the memtable always was.
Formats 1 to 4 write through and keep their sums.

## Readers

Laying the unwritten records over each snapshot would need versioned copies of every cache, and a merge in every scan. It was not built.
A reader instead asks for a write-back between two batches, and then reads plain rows. That costs it a wait for the batch that is being applied.

- A query about one subject has only that subject written. Otherwise any steady reader would turn writing back into writing through.
- Its view fails at a deferred row outside that scope, and it runs again after everything is written. So a wrong guess at the scope costs time, never an answer.
- Whoever gets the lock serves all who wait. With one reader for each gap, a replica that is catching up would answer one query for each batch.
- `Machine.Apply` still ends with everything written, for tests and tools. Only the store defers.

**The wrong guess was that leaders seldom read everything.** The sweep for lost wakes scans the pending subjects every 50 ms, and doubts are counted each second.
In a profile those two made 60% of all writing back, and gave most commitments their rows after all. Now the sweep has only the pending index written, and a commitment in doubt is never deferred.
Their share of the CPU fell from 2.0% to 0.8%, and that of all writing back from 2.3% to 1.1% (one profile each).

## Numbers

`tessel bench --local --server-cores 2 --concurrency 8192 --warmup 3s --duration 10s`, µs of CPU for each operation. Each pair ran side by side, with two more loads, on 32 cores.
That machine's speed drifted by a quarter, so compare within a column. No answer was wrong.

| Change | Load | | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- | --- |
| Subjects and lanes written back | Plain steps | Before | 42.6 | 33.8 | 32.1 |
| | | After | 35.4 | 31.1 | 28.7 |
| | Commitments | Before | 137 | 132 | 117 |
| | | After | 125 | 123 | 118 |
| Sweeps and counts write less, on a later build | Commitments | Before | 100 | 106 | 96 |
| | | After | 99 | 97 | 110 |

So a plain step gains about a tenth, and a commitment about 7 µs, with one run that shows nothing. The second change is lost in the noise, and rests on the profiles.
On a busy machine, with one core for each server, the first gave 100, 96 and 94 before, and 79, 106 and 108 after, which shows only that such runs cannot tell.

## A successor's timers

A load scanned for timers, so it could not be answered from memory. A cache now sees every write to that table on its way, so no rule can forget to tell it.
It may lack some of a subject's timers. The count in the head shows that, and the load then scans. After a start it is filled as standbys are loaded, when the rows have just been read.
A scan at the start would have delayed the server's return. What this gains in a failover was not measured by itself.

## The test

One log goes to three replicas. They write after every batch, never, and at random, and the last also crashes, takes copies and changes its cache's size.
Verdicts and trails must agree after each batch, answers whenever they are asked, and rows and digests at checkpoints. The logs are version 4's recorded ones and random ones, with the finish of an upgrade at a random point.
Every other test of the shard hands over the start of its own log too. That takes a sixth of the package's time, and covers abandonments and whatever is added later.

| Planted bug | Found by |
| --- | --- |
| An eviction does not write; caching a row clears its mark | The replay |
| A lookup misses an unwritten lane; lanes are not written when a generation ends | The replay |
| The pending index forgets what was written, or is written twice; a restore scans it stale | The replay |
| The marking after an abandonment scans it stale | The replay of an abandonment test's log |
| The trail counts evictions; a reader is not confined; a cached timer is not replaced | The replay |
| A parcel joins a claim that is not written | The replay |
| A checkpoint or a reader skips the write-back | The store's tests |
| A head's change is not noted | Its own test. The replicas of the replay still agree. |
| A deleted timer stays cached | Its own test. **The replay missed it**, since the wrong count only makes the load scan. |
