# Taking old keys out of live state

This is a design with a model, [`spec/sealed.pml`](../spec/sealed.pml). None of it is built.

## The problem

A chosen key may never be forgotten, so tables `k` and `d` only grow. Every copy of a shard carries them before the new replica may vote, and so does every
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

The price is that replicas trust the leader's reading. Checksums cover its disk, but not a bug or its memory.

## The design

**Two facts, and no deletion.** A key has *grants*, of which the newest counts, and *closed claims*: those that lost or were given up. It is held if its newest grant's claim is not closed.
So giving up only writes the closed claim, and reads nothing, though the grant be sealed. Deleting the grant, as today, would need a file to learn whose it is, and a tombstone.

**Cut, write, seal.**

1. The leader logs a *cut*. Rows written before it are a generation, the same on every replica, and later rows go in the next. Make it a group of runs, as a day's request ids are.
2. Replicas write the generation's file behind the applier, and tell the leader its hash.
3. When two have it durably, the leader logs the *seal*. Each replica drops the generation there and never sooner, with the file or without.

**A claim brings a finding.** Off the applier, the leader takes the list of seals, and then looks in those files. The finding names that list by its count and chained hash.
It gives the newest sealed grant, whether that claim is closed, and whether the claimant's is. For a batch of new keys that is one name and "none".
Replicas lay the live generations over it, and judge as today. If it names another list than theirs, the claim changes nothing and is looked up again.

**A file that cannot be read makes the claim wait.** The leader asks the other replicas, and never needs the archive. Files go by their hashes, since a restore or an abandonment uses numbers again.
A copy of a shard has only their list, and they follow as segments do. They never count against `local_history_mib`. A backup takes the list from the state that it has copied.

**Digests stay on the servers.** A grant is 16 bytes of the key's SHA-256 and 16 of the claim's, and a closed claim is the latter. Among 10^11 keys, the chance that any two collide is 10^-17.
That is 32 bytes a key, and 35 with a filter. Names in full go in a second file, which may rest in the archive. Only a claim that meets a sealed holder needs them, to ask for its word, and it waits while they are unreadable.

**Filters.** Digests are even, so a sorted file needs no index: a key's page follows from its value. Merge files eight at a time and split them by ranges of digests, with a logged seal for each merge.
A new key then costs one read of 4 KiB for each level whose filter is not in memory. Give memory to the smallest levels first. So a shortage costs the leader alone about one read a key, and nothing is converted.
A merge may drop a grant that is closed, and never a closed claim. These figures are estimates.

**Formats.** Cuts, seals and findings need a new format of batch. All rows from before the first cut are the first generation, which an old site should seal by ranges of keys, in bounded steps. That is not modelled.

## What the model showed

Each verdict is compared with that of a registry which seals nothing, so what `keys.pml` shows still holds. With two seals and two lost copies there are 206,566 states. Each of 14 planted bugs is found.

- "Absent through seal N" is not enough. Without the claimant's own closed claim, a late repeat takes a key for a commitment that has ended. Without the holder's, a freed key is never free.
- Counting the seals after the look, and not before, misses one that falls between.
- Dropping a generation once its file is written, before the seal, makes replicas differ.
- After a restore, a file or a finding with the right number can be of the lost history.

The first model held for a bad reason. A misplaced `else` meant that no key was ever given up, and only three planted bugs that went unfound showed it.

## The order to build it in

1. Giving up without a deletion, and generations, with nothing sealed.
2. Files, seals, repair and backups, while the rows stay. Compare each finding with the rows in the seeded days.
3. Drop the rows.
4. Merges, and the names in the archive.
