# The store's part of a cold load

A successor without standbys loads each subject from the disk. With a power loss every 9 s, waits grew to 30 s, and an
earlier profile put half of a cold load in reading its tail from segments. This entry covers that read alone.

## Measuring it

`go test ./internal/storage/store -run xx -bench ColdLoad -benchtime 1x` loads each of a shard's 8,000 subjects on eight goroutines.
A tail has about 40 entries of 200 random bytes, scattered over 100 segments. The machine had 32 cores and other work, so the measure is CPU time.

The benchmark's first form had segments of the usual size, and so only four files. A load of as many entries took 96 µs there, and
533 µs when scattered. The cost goes by the segments that a tail touches, and hardly by its entries.

| Part of a scattered load | Share |
| --- | --- |
| Finding the subject in each segment's index: a read, a checksum, and decoding half a page | 47% |
| Reading, checking and unpacking a block for each segment, and using its entries | 40% |
| Of those two, the read calls | 37% |
| The subject's head, in Pebble | 3% |

Opening files did not show, since they already stay open for a second.

## What was tried

Three runs each, side by side, with the files in the page cache.

| Design | CPU for a load, µs | Kept |
| --- | --- | --- |
| Before | 618, 643, 596 | |
| Keep 32 MiB of checked index pages, with a place to start decoding at every twelfth record | 422, 449, 422 | Yes |
| That, and `shortBlock` of 2 KiB instead of 8 | 337, 353, 338 | No. Vehicles' reports grew from 225 to 270 bytes an entry, for as long as history is kept. |

The cache and the starting places were measured only together. A failover looks in each page about as often as the page has subjects, so few lookups miss.
A kept page outlives the repair of its file. So it must also begin with the subject that the footer names, which a sound page from another place seldom does.

I expected an empty page cache to be the larger cost, and planned to have busy files read ahead. After the files were evicted, the same
loads took only 1.2 to 1.7 times as long, so that was not built. A slower disk may differ.

## What is left

A load still reads one block of 8 KiB for each segment that its tail touches, and those read calls are now its largest cost.
Only shorter tails, or tails that are kept together, would remove them.

This change was not measured on real processes. A third off the store's part is unlikely to end the waits of 30 s by itself.
