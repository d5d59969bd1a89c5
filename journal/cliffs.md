# What got slow as a site aged

Sites were aged to 10 million subjects or timers, and 16 million commitments. Nothing went wrong, but some costs jumped, and some routine work grew with the age.
All figures are single runs on four cores of a busy machine, with the data in memory.

## New subjects, past 800 MiB

A new subject cost three servers 136 µs at 6 million, and 454 µs at 10. Its head is looked up first, and is never there. Pebble reads a filter whole if its cache
lacks it, so the last level's filters were turned off once the database was ten times that cache. The size counted sorted runs, which use no such filter.

| Option | Verdict |
| --- | --- |
| Always use the filters | Not built. It only moves the cliff, to a worse one. |
| A filter of our own for heads | Not built. It must be stored, which needs a format, or made again at each start. |
| A large cache from the start | Not built. It fills with data blocks, so every server would pay. |
| A cache that grows with heads and ordinary rows | Chosen. At its bound, shards lose their filters one by one, which makes a slope. |

These are one replica's µs for a new subject in `BenchmarkAge -subjects 10000000`, with random names.

| Million | 1 | 3 | 5 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Database, MiB | 39 | 140 | 235 | 636 | 915 | 969 | 1,024 |
| Before | 8.0 | 9.0 | 11.8 | 18.2 | 22.7 | 21.2 | 22.8 |
| After | 7.6 | 10.7 | 10.0 | 17.4 | 10.7 | 13.0 | 11.6 |

The hump at 7 million is in both, and is probably the first filing of slips. The cache's bound was not reached. The filters of chosen keys have a cliff too, which [sealed keys](sealed-keys.md) would remove.

Three real servers with `cache_mib: 1024` now took 126 µs for each of their first million subjects, 176 for the tenth, and 198 at worst. Those names were in sequence, which is kinder than random ones.

## Copies

Merges compressed their tables and copies did not, so a keyed commitment took 518 bytes on a rebuilt server and 280 on the others. Copies now compress.
That cost little: 2.0 µs for a subject against 1.9, with random names, which shrink by only 5%.

## Restores

A restore marked all of a shard's timers in one batch, and read and kept the head of each one's subject. Nothing could be written or evicted meanwhile, and 10 million took 3.4 GB.
It now marks a page for each batch, and reads no head. The rows are the same, so it needs no format. How far it has come is only in memory, since a store whose restore is cut short is deleted. The memory was not measured again.

**A restore's CPU still grows faster than its subjects.** With no archive, 1 and 10 million took 6.1 and 117 s, against 7.2 and 120 s before. The guess that the filters caused this too was wrong.
In the store alone, with nothing sealed, a subject costs about the same at both sizes. A profile of the first third of the real restore has 56% in the census, and over half of that in reading segments.
Each journal is checked by itself, which searches the indexes and unpacks a block of 8 KiB for one entry. The smaller site's entries were probably all on its tapes.
Segments are sorted by subject, so checking each in one pass looked like the cure. A profile of whole restores, at 7.6 and 158 s, shows that it is not enough.
Reading segments is 57 s, of which keeping each one's last block would save 21. Even with all 57 gone, ten times the subjects would cost 13 times as much, since reading heads grows from 1.9 to 33 s. It is not built.

## Drains

An evicted subject keeps its holder, so a drain loaded every subject that the server had ever run, to add an entry to its journal. With 600,000 finished subjects that took 9.5 s.
A shard that has more than its share of a second's moves is now [yielded](yielding.md), and the same drain takes 0.3 s.

- Giving a subject up when it is evicted would cost an entry each, and an epoch for each that comes back.
- Always yielding is simpler. But a small drain is quick anyway, and its entries tell the reader of a journal why the subject moved.
- A yield cannot find the subjects that no other host can read. So it needs, for each kind, another host that reads all that this one does. The first server on new code still drains one by one.

## Searches by name

Each name cost a seek and a new iterator. A page is now one scan, which seeks only past what the kind or prefix rules out. With 500,000 subjects a page was refused after its second's wait, and now takes 0.08 s.
Four at once take 0.27 s. A whole search still reads every name. An index of trigrams would end that, for some thirty more rows a subject, and was not built.

## The survey of segments

Each new segment, and each half minute, made a server walk its shard's whole list, which at a terminal's peak gains about 100,000 a year. It now keeps a list without those that it has left to the archive.
That is made afresh if the history changes, if an archived copy is found bad, or if the newest that it left of some level is wanted again. With no limit on local history, a survey still looks at every file. This was counted, and not timed.
