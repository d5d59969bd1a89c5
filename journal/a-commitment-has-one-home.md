# A commitment has one home

## Problem

A commitment's rules were in nine files of `shard`, `host` and `host/decide`. Its phase was spelled out from two or three fields at each use, and its row was
written from seven places. `shard.Machine` had 234 methods, any of which could call any other. Long actions, start conditions and writing rows back at checkpoints
would each have had to find all those places. Nothing was to change: not a verdict, a row or a trail, and not the cost.

## The package

`core/commitment` has the phases, one table of transitions, and the choices that a holder makes of a report, a check, a cancel or a key's verdict.
A row of the table gives the phases that it leaves, the one that it enters, a guard and an effect. A new phase is a bit and its rows. A new condition on starting is a case in `Start` and in `guardRelease`.

- **The phase is derived, not stored.** A stored one would change rows, and could disagree with the fields that released versions read.
- **The record is the stored message.** A Go struct of its own would need converting at the journal, the image, the spool and the API, and each new field would have to be added to all.
- **A settlement is five rows, by its basis.** As one row it needed a second table inside its guard.
- **The rules for echoes narrow the table, and are not rows of it.** They cut across six rows, and whether a commitment is an echo is independent of its phase.
- An echo's arithmetic stays in `shard`, since timers, messages and inbox items share it.

A throw-away test gave version 4's functions and the new ones 3 million random commitments, steps and changes, and compared verdicts, their wording, folds and proposals.
They differed only for a commitment that is open, released and still awaiting its key, which no log can produce. All four releases' transcripts give the same rows and trails.

## The table in memory

`commitmentStore` makes every write, and `commitmentReader` every read. A step works on copies, so a refused one changes nothing. A held record is decoded from its own copy of the bytes
that were written. A hand-written deep copy would be quicker, but a field that it missed would point into a batch. Readers of snapshots have no table, and so take no lock.
Changes outside a step, such as a fence or a restore's marks, write the row and drop the record, so a sweep cannot flush out the busy ones.

**The wrong guess was that a table would be free, or better.** While it writes through it spares only one lookup in the memtable, and the decoding moves from the settlement to the opening.
By then a record of 650 bytes in two pieces had left the processor's cache: in a profile of three servers, checking and storing commitments went from 9.7% of all CPU to 12.8%.

`BenchmarkLayout -work commitments`, one replica, µs for each commitment. The three versions ran side by side, each on its own core, on a machine that was loaded to twice its cores.

| | First series, median of 8 (range) | Second series, median of 10 (range) |
| --- | --- | --- |
| No table | 12.6 (11.9 to 15.6) | 13.4 (12.4 to 13.9) |
| Held by the row's key: "Keep a shard's open commitments in a table of their own" | 14.0 (13.2 to 15.2) | 14.1 (12.9 to 15.1) |
| In one piece, held by id, and prefetched while the batch is decoded | 13.5 (12.3 to 15.3) | |
| And no lookups to raise the floor of unsettled ordinals when the counts tell (kept) | | 13.2 (12.5 to 14.7) |

So the table itself still costs about 0.3 µs on each replica, and the last row pays for that. Holding only the encoded rows was not built: it would not serve writing back, whose gain is to neither encode nor decode.

`tessel bench --local --action process --concurrency 2048 --subjects 50000`, 8 s, servers and load on three cores of that machine, in turn. µs of CPU for each commitment.

| | Version 4 | With the package and the table |
| --- | --- | --- |
| The runtime's keys | 123, 115, 113, 118, 143 | 125, 106, 124, 116, 133 |
| `--keys` | 263, 271, 222, 272, 294 | 308, 251, 209, 271, 306 |

The means are 122 and 121, and 264 and 269. That noise would hide 5%, so shares of profiles decided. Over four profiles each, `Machine.Apply` took 30.4% of the time outside the kernel in version 4, and 30.1% with all of this.

`TestWhichCommitmentsAreInMemoryChangesNothing` replays logs with room for none, all and a random few, with restarts. It and its neighbours failed, as they should, for a record that is kept after
a fence or a settlement, points into the writer's buffer, is changed in place, is shared with an answer, is reused too soon, or is another subject's.

## The machine's parts

Commitments, keys, alarms, retries and the writing of rows took only 34 methods with them. The rest turned out to be layered already: inboxes, parked work, request ids, outboxes, timers, runs and recovery
call one another one way, and none calls the code that judges commands. They are now types that name what they need, which leaves `Machine` 98 methods.
They still share `common`, which has the view and its queries. Separate packages would have had to export the layout of the rows.

## What writing back will need

- `store` and `amend` are the only writers. They must mark a record instead, and `evict` and a checkpoint must write it. A record must then remember the version whose index rows exist.
- A held record is found by its id, so `unsettled`, `releasedTo` and `owing` still scan index rows. They must merge in what is unwritten.
- Every query, sweep, count and digest gets its view from `viewOf`, and copies and backups take the store's rows. All see only what is written. Either they are preceded by a write-back, or `viewOf` lays the unwritten records over the rows.
  Held records are reused, so that would need copies.
- The trail sums rows' bytes, so it must first sum changes instead.
