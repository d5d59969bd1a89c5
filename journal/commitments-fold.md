# A fulfilled commitment leaves no row

## Problem

Once open commitments were [written back](commitments-written-back.md), each still left three rows for good: its record, its place in the order of opening, and its key.
In a profile of three servers, making them took 3.8% of all CPU, and sorting them into runs 2.7% before any merge. They also made live state grow with a site's age. The journal has all that they say.

## Options

| | Rows for each | For | Against |
| --- | --- | --- | --- |
| Whole rows | 3 | Reads need no journal. | The cost and the growth |
| A stub with its two positions | 1 | A read takes two entries, however far apart. A shard knows whether an id exists. | It still grows, so stubs must later move into segments, with an index and a migration. |
| **Nothing** (chosen) | 0 | Nothing is left to move. | A read goes through the entries in between. |

Stubs were only designed, not built. Both they and this need the id to name its subject and its opening position, and both need the journal for a read. Given that, a stub says only where the settlement is.

## Why nothing is enough

- **Only the plain case folds:** fulfilled by a report, with no doubt, echo or failed handler. Every change that is in no journal goes through `amend`, which makes the record lasting. So what folds is what the journal folds to.
- **No command can change such a commitment.** So the machine need not know whether one exists: an id with no row, at a position that the journal has passed, is judged as fulfilled.
  The first design sent the folded record through the log, as an excerpt. That would only have improved the words of a refusal, and the gateway reads the commitment before it posts anyway.
- **Cancelled ones keep their rows,** [for a week](shedding.md). Operators list those in an incident, which must not need the archive.
- **A listing needs no ordinals.** Those that the index skips are the journal's openings that have no row, in order. One signpost in 256 entries spares it a tractor's millions of others.
  A page token has a place in the journal, so each page gets further even if the archive is slow.
- **An open one has its own table.** Sorted runs keep their deletions, so deleting there would have left two rows for each commitment that outlives a checkpoint. In real use that is most of them.
- **A report in the inbox makes it lasting,** or a takeover could need the archive.
- **A rejected step's row yields to the journal.** Checking its id while applying would have made a sync fetch an excerpt for each opening.

## What it gained by itself

One replica, as in the other entry, side by side.

| | µs for each commitment | Bytes on disk, unsealed |
| --- | --- | --- |
| Whole rows | 10.8, 10.8, 11.8 | 900 |
| Nothing | 7.6, 8.4, 8.9 | 629 |

Three servers, in turn, on an overloaded machine: 88, 108 and 91 µs before, and 113, 83 and 84 after. A subject with 500 fulfilled commitments has 5 rows for them, where it had 1,500.

## What it costs

- **Listing fulfilled commitments reads journals.** 20,100 of them on 100 subjects, in an archive that answers in 20 ms, took 9.6 s and 400 calls. From rows that took under a second. It now [reads ahead](shedding.md#listings).
  While the archive is down, such a listing or lookup is refused.
- **A lookup** from memory took 15 to 18 µs of CPU from a row, and 33 to 41 from two entries. With 160 entries in between it took 107 µs, and with 1,000 it took 438.
  Decoding only those that hold the id, and not hashing them, made that 54 and 98. Leaving out the hashes was a mistake, so each entry that is decoded, after the first, is checked against its chain again.
  Callers who wait on a worker's subjects pay this for each settlement.
- An id is about 12 bytes longer.

## What went wrong

Three paths still took a commitment to be one cheap row.

- A crowd's lookups of a slow one took another subject's step from 3 ms to over 300. One that needs more than 8 entries now takes a reader's turn.
- One awaited commitment in a dead archive failed the page that all waits on its shard share. Its waiter is now told to ask by itself.
- Listings read open commitments from the journal too, so an archive's outage hid them. They now come from their rows.

## What is left

Of about 8 µs on a replica, commitments' own code takes 2. The rest is what any two entries cost: hashing, decoding, heads and tapes.

| µs | |
| --- | --- |
| 0.4 | Copying the record out of its batch |
| 0.4 | The rules, and the draft's copies |
| 0.4 | Hashing ids, and the table's maps |
| 0.2 | Looking a new id up |
| 0.2 | Reading origins |
| 0.2 | Writing back |

The copy is now prefetched, and an origin checked once; those gains are below this machine's noise. The floor is about 0.5 µs: four misses of the processor's cache, and one copy of 200 bytes.
A record with no pointers would be a third of the size, and might save 0.2. The lookup could go if hosts were trusted. It stays, since a faulty one could have used that id before format 5, or in a rejected step.

A chosen key still leaves its row in `K`, and its claim. Lasting commitments are [shed later](shedding.md).
