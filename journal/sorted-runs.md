# Ids, keys and commitments that pile up

## Problem

A step with a chosen id cost 2.7 times as much once a site had 13 million of them. Each new id, claimed key and commitment is looked up first, and is almost never there.
Pebble answered that from Bloom filters in its block cache until they no longer fitted, and then by reading. It also merged each row into every level, since new keys fall all over the old ones.
The aim was at most 1.3 times a new site's cost after 100 million ids.

## What was built

Those rows go into sorted runs, which are merged eight at a time and have their filters in memory. [The storage format](../docs/internals/storage-format.md#sorted-runs) has the details.
The runs are values in Pebble, each in a range of keys of its own. So checkpoints stay atomic, and copies, backups and the comparison of replicas needed no change. No row or verdict changed either.

Rows that Pebble holds in the ordinary way count as the oldest run. That one rule covers an earlier release's data, with no migration, and runs whose filters no longer fit in memory.

Not built:

- **Only a filter in front of Pebble.** It ends the reads and leaves the merges, which grow with each level.
- **Files of our own, with a hash index.** They would need their own copying, checksums and recovery, and listings need the rows in order.
- **Filters that are read from the disk when they do not fit.** A lookup would read one for each run, which is worse than Pebble's one for each level.

## Numbers

Three servers of 4 cores on separate, busy virtual machines, under `tessel bench --ids --size 8 --concurrency 8192`. Each figure is the servers' CPU for a step over 30 s, and each row is one run. Neither had an error or a wrong answer.

| Build | First 5 million | At 10 million | At 100 million | Over the first |
| --- | --- | --- | --- | --- |
| 48 shards; a host's lookup reads the head from the disk | 62 µs | 66 µs | 76 and 77 µs | 1.24 |
| 24 shards; that lookup is answered from memory | 45 µs | 42 µs | 54 and 54 µs | 1.20 |

The margin is within the machines' noise. In the second run the figures from 22 to 108 million ranged from 46 to 66 µs with no trend, and the last was 58, which is 1.39 times the cheapest.

The store alone shows more growth, since it has nothing else to pay for. These are one replica's µs in the first and the last tenth of one run of `BenchmarkLayout -event 0 -seal=false`.
Part of the rise is the kernel's first touch of the page cache, which plain steps showed too, at about 1.3 µs.

| Work | Size | First tenth | Last tenth |
| --- | --- | --- | --- |
| Chosen ids | 100 million | 2.4 | 6.1, and 4.7 in the tenth before |
| Commitments | 20 million | 17.8 | 22.2 |
| A step and a claim on a key | 60 million, 48 shards | 7.3 | 10.1 |
| The same | 50 million, 24 shards | 6.3 | 13.0 |

Over that run of ids, merges took 0.6 µs an id, the filters 0.3, and reads for keys that a filter passed wrongly 0.14.

## What each try showed

- With 2 bytes a key, those wrong reads took 0.34 µs an id, since each costs about 30 µs. Filters now have 2.7.
- Trying a key's filters one after another took 1.6 µs for a claim, which looks up two keys. Fetching them together gained nothing there: they still took 1.6 µs.
  For a step's id or commitment they are fetched eight commands ahead, and take 0.3. That is not yet done for a claim.
- Each table first had runs of its own. With 48 shards, making the files cost more than filling them.
- A day's ids first went by a range deletion. That frees nothing until Pebble merges it, and it never merges runs. They are now cut out at once.

## What is left

- The cost is not constant. It rises with the logarithm of the size, by a merge for each eightfold growth.
- In the store alone a claim costs 1.4 to 2.1 times as much at ten times the size. Claims and commitments were not aged on a whole site.
- Filters take memory in proportion to the keys: 400 million at the default for a server of 16 GiB. Past that, and on an upgraded site for commitments and keys, each new key costs a lookup in Pebble again.
  That was tested for right answers, and not timed at full size.
- Runs are part of a shard's live state, so a copy of a shard grows with them, by about 40 bytes for an id.
