# A file of keys had no bound

**Found by** finishing an upgrade over 1,500 commitments of 60 KB. Their cards made a file of 64 to 71 MiB, in memory. Each server went from 195 MiB to between 640 and 860, and hosts were fenced. No release had the fault.

**Cause.** Both kinds of shedding counted rows, whatever their size, so one batch could move megabytes. And a generation grew until the one before it was sealed, and then became one file. Any stall of sealing did the same with plain keys.

| Option | Verdict |
| --- | --- |
| Shedding waits while the open generation is full | No. It leaves the stall, where new keys would have to wait too. |
| Several cuts may await their seals | No. Each claim would look in every one of them. |
| One seal names several pairs of files | Chosen. They share no row, so readers, merges and backups take each pair for a generation. |

**Fix.** A file ends at 40,960 rows or 8 MiB, and is written before the next is begun. A batch sheds about 256 KiB of commitments, and a card that is moved into a generation counts by its weight.
In two runs the same upgrade then made files of 4 to 6 MiB. Servers peaked at 357 to 423 MiB, the slowest step took 28 ms, and no host was fenced. The rest of that rise was not traced.

**Tests.** `shard.TestLargeCommitmentsAreShedAFewAtATime`, `store.TestAGenerationOfTooManyKeysFillsSeveralFiles` and `store.TestAGenerationOfLargeCardsFillsSeveralFiles`.
