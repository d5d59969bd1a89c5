# Walls in the shard

Package `shard` had 19,000 lines, and any of its 130 files could reach into any other's fields. The aim was a package each for rows, commitments, keys, mail, recovery and queries. **That was missed.** Only the parts that know no rule have moved.

| Package | What it hides |
| --- | --- |
| `damage` | The panic that carries a failure to the exported function, and the sums of copies in memory |
| `rowcache` | Stamps, sums, eviction, and the list of unwritten changes. Four caches had been reaching into its map. |
| `flat` | The layouts of a subject's row and of a held commitment, with all their `unsafe` |
| `opentable` | The three maps, lists and spare records of open commitments |

The doors are small enough to be inlined, and the counts of cost did not move.

## What keeps the rest together

A type checker listed what each candidate needs from outside, and what it would export.

- **Rows.** `rowKey` is in 66 files. Twenty-two of its methods, and nine of the reader's and writer's, are declared beside the rules that use them, and would become functions. The writer needs the formats, the deferred tables and the cache of timers.
  About 150 names would be exported, so nearly every file changes. That must be one mechanical commit, made while no other work is open. Four features were being added to the package at the time.
- **Commitments, keys, mail and recovery** each embed `common`, which has the rows, the heads and the batch. They can follow only once rows have moved, and `head` with them.
- **Queries** are methods of `view`, which the machine shares so that a query from memory has no second set of rules.

Begin with `layout.go` and `tables.go`, which need nothing but `damage`.
