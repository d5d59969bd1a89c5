# Taking old keys out of live state

[The manual](../docs/internals/sealed-keys.md) says how it works, and [`spec/sealed.pml`](../spec/sealed.pml) is its model.

## The problem

A chosen key may never be forgotten, so tables `k` and `d` only grew. Every copy of a shard carried them before the new replica could vote, and so did every
backup's first copy. Their filters take 2.7 bytes of memory a key. Once those outgrow their share, [runs](sorted-runs.md) become ordinary rows: with `cache_mib: 256`
a keyed commitment went from 248 µs at 12 million to 642 µs at 16 million.

With fulfilled commitments leaving no row, keys are what is left. From 400,000 keyed commitments to 4 million, with an archive, a rebuilt server's live state went from 176 to 623 MB,
which is 124 bytes each. Its rebuild went from 7.7 to 18.5 s, and a commitment from 149 to 185 µs. That is one run, on a busy machine.

## Options

| Option | Verdict |
| --- | --- |
| Keys expire | No. It breaks "at most once". |
| Each replica reads the sealed files as it applies | No. A rebuilt server could not apply until it had them all, and a damaged file would stop a replica. |
| The files are only in the archive | No. Its outage would stop new keys, or leave them to a filter that is sometimes wrong. |
| The leader reads the files, and the log has what it found | Chosen. Sealed entries already work so, by excerpts. |

The price was that replicas trusted the leader's reading. Those that have the files [now check it](bugs/replicas-trusted-the-leaders-reading-of-keys.md).

## What building it changed

The first design had cuts, seals and findings, as the code has. Much of the rest could go.

| Planned | Built | Why |
| --- | --- | --- |
| Grants and closed claims as new facts, so that giving up reads nothing | Today's rows, sealed as they are. An empty row is a deletion. | The registry's rules did not change at all. The price is that giving up a sealed key needs its file. |
| Only tables `k` and `d` | Table `K` too, which lists commitments by key | The design had overlooked it, and it is half of the rows. |
| Digests of the key and of its claim | A digest of each row, with its generation | A match only says which file to read, so a collision cannot give a wrong verdict. |
| A finding with the sealed facts | For a batch, only "none, except these". The exceptions go alone, and get their rows as excerpts. | Excerpts already had the fetching, its limits and the repeats. |
| A count and a chained hash name the list of seals | A random id for each cut | It also tells a replica that the files which it made are of a lost history. |
| Replicas report their files' hashes | The leader asks each for one byte of the file, by its hash | That request existed. |
| A seal at two copies | At all three, or at two once four generations' rows have gathered | After an abandonment, a survivor without one file of digests could grant no key at all. |
| Merging eight at a time | Four | A digest is 16 bytes, so rewriting is cheap, and each run without a filter costs a read. Eight was not timed. |
| An old site seals its rows by ranges | It moves them into the open generation, 512 at a time | There is then one way to seal, and every new site goes through the move too. |

The files are segments of further levels, so repair, the scrub, the archive and backups needed a few lines each. One thing was new to them: a listed file that a merge has replaced.
Digests can be made again from the rows, so no race between a merge and a backup can lose anything.

Two orders were weighed for a seal. History logs its file first, and the others check it afterwards. Here a wrong file would be on the list for good, and would stop sealing. So replicas make the file first.

Sorted runs never dropped a deletion, so an old site's rows would have stayed on its disk. A group is now merged whole once an eighth of its keys are deletions.

## Numbers

All are from four cores of a machine with a load of 40 to 140. CPU figures there swing by a tenth or more.

From 400,000 keyed commitments to 4 million, with 400 MB of plain events after each stage, as above:

| Ratio | Before | First run | Second run |
| --- | --- | --- | --- |
| Live state | 3.5 | 0.47 | 0.68 |
| Rebuild | 2.4 | 1.00 | 0.96 |
| CPU | 1.24 | 1.24 | 0.89 |
| Memory | | 1.23 | 1.28 |

Filters account for only 16 of the 170 to 210 MB by which memory grew. The rest was not traced.

`bench/age` went on to 8 million, and [the earlier figures](earlier-figures.md#keys-in-version-5) have its curve. A server keeps 35 bytes for each. With no plain events a rebuild is quicker, and rose from 4.0 to 6.0 s.

**Without filters.** A build that kept none in memory took 132, 177 and 194 µs at 0.4, 2 and 4 million, against 144, 175 and 169 with them. So the worst case is 1.35 to 1.47 times a new site's, where it was 2.6. It will rise with the number of runs.

**What it costs a young site.** `tessel bench --local --server-cores 1 --concurrency 4096 --duration 28s --action process --keys`, in turn: 133, 131 and 140 µs before, and 128, 141 and 152 after. Peak memory rose by about 65 MB.
In a profile, making the files took 6.2% of a server, and the leader's look 0.9%. Reusing a buffer and counting digests into buckets, together, took the first to 5.1%.
About 2% more goes on ordering the table in memory. Waiting for the next checkpoint would spare that, and was not tried.

**An old site.** A million keys of version 4 were sealed within 16 s of the finish, for about 36 µs each on three servers.

## What the tests found

- Neither the seeded days nor the black-box check chose a key again after more than a moment, so neither was likely to notice one that was forgotten. Now both do.
  With a merge that skips its first file, 9 of 24 days failed, where half have such keys, and both clusters of the black-box check ran an action twice.
- Those days also found [a claim that was never sent](bugs/a-claim-behind-another-was-never-sent.md), and a test that passed without its fix found [a short lap](bugs/a-lap-ended-with-its-first-slice.md).
- A seal first counted the replicas that the site map wants. The survivor of an abandonment then never sealed again. It counts voters.
- The benchmark showed a rebuilt server that was well with a third of its digests, since archived files do not count as missing. It could then be given its shards, and would ask the others about every claim.
- A claim first waited up to 250 ms for a row from the archive, as a step does for an entry. Its sender's steps would have waited behind it. It now waits 5 ms, and goes again.

## What the model showed

Each verdict is compared with that of a registry which seals nothing, so what `keys.pml` shows still holds. With two seals and two lost copies there are 319,180 states. Each of 15 planted bugs is found.

- "Absent through seal N" is not enough. Without the claimant's own closed claim, a late repeat takes a key for a commitment that has ended. Without deletions in the files, a freed key is never free.
- A row that is yet to be moved must go when a newer one is written, or it is later moved over that.
- Counting the seals after the look, and not before, misses one that falls between.
- Dropping a generation once its file is written, before the seal, makes replicas differ.
- After a restore, a file or a finding with the right number can be of the lost history.

The first model held for a bad reason. A misplaced `else` meant that no key was ever given up, and only three planted bugs that went unfound showed it.

## What is left

- No command gives up keys whose every copy is lost. Their shard's claims wait for a restore.
- A generation's rows stay in the live state while sealing is held up. [Its files are bounded](bugs/a-file-of-keys-had-no-bound.md).
- Files of keys are not compressed, so that every version makes the same bytes. With no archive, a key therefore takes more disk than it did.
- Signposts still grow the live state, by a row for every 256 entries of a subject that opens commitments. So does the list of segments, by two or three rows for each generation.
