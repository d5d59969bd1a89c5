# A site's feed

## Problem

A projection needs every saved entry of a site once, from a cursor that any server can resume. The store had no order across subjects:
a checkpoint writes its entries to the tape grouped by subject, and replicas write checkpoints at different moments, so the same entry
has another offset on each. The Raft log has an order, but is trimmed. And a Pebble key for each entry is what
[tapes](journal-layout.md) had been built to get rid of.

## The order

Only the last of these was built.

| Option | Why not, or why |
| --- | --- |
| A Pebble key for each entry's number | The layout with a key for each entry cost 24 µs a step against 5. |
| A position for each subject in the cursor | 200,000 subjects do not fit in a header. |
| Checkpoints at agreed log indexes, so that tapes are the same everywhere | Checkpoints follow each server's own memory. The live tail would need a second order until the next one. |
| The number beside each entry, sorted on reading | A reader would hold a whole checkpoint, up to 28 MiB, for each shard. |
| **Order chunks**: each checkpoint ends with a list of where its entries are, by number | One row for each 2,048 entries, and a reader holds only the chunks that it is in the middle of. |

A cursor has each shard's number and 8 bytes of that entry's hash. Entries hold a random run id and a time, so another history has another hash
there. A random id for the history would have needed every way of losing entries to change it: a restore, `server abandon`, and all disks
rolled back at once, which nothing can notice. The hash covers all three, and lets a cursor from before a backup go on. It vouches for one entry
and its subject's past, not for the shard's. A running hash of the shard would, but checking it in the middle of an order chunk would read up to 2,048 entries.

## The stream

- **Pull, from leaders.** A feed asks whether a shard has more, and then for a part. Only the second takes one of its four places, so
  memory does not grow with the number of shards. Only the opening needs a quorum's word, or a cursor that is ahead of the leader.
- **A cursor for each page.** With 24 shards a cursor has 320 to 400 characters, which is more than most events. An id on only some server-sent
  events would repeat the others after a cut, so a page is one event.
- **A shard that is away ends the feed.** Going on with the rest would leave a projection stale for some subjects, with nothing to show it.

## Numbers

All are from 11 cores of an AMD EPYC virtual machine, which the three servers and the load shared with other builds and tests. The machine's load
average was 35 to 80 where it was noted, and up to 175 in the very first run. Waits are therefore far longer than on quiet cores, and small differences are lost.

### The store

`BenchmarkLayout`, 3 million steps, `-cpu 4`, at 8c629e6 and its parent, run in turn:

| | Before | With order chunks |
| --- | --- | --- |
| CPU for each step, µs | 5.62, 6.97, 6.05, 6.93, 6.48 | 6.07, 7.32, 6.88, 7.02, 7.00 |
| Bytes on disk for each step | 352 to 353 | 358 to 360 |
| Bytes written for each step | 390 to 391 | 399 to 400 |

Each pair was dearer, by 0.1 to 0.8 µs, and by 0.45 in the middle one. A profile of 4 million steps found less: 0.05 µs a step in the new lines, and 0.09 in one
that they share with older work. I did not find the rest.

### Reading

`BenchmarkFeed` in `test`, just before a2cda33 was merged: one reader follows 15 s of 50,000 events/s over 20,000 subjects, and then reads that history again, from memory and the page cache.
Lag runs from the time in a page's first entry, so it includes saving. The SSE readers do not parse the JSON. Three runs:

| | gRPC | SSE pages | SSE CloudEvents |
| --- | --- | --- | --- |
| Entries not yet read 1 s after the load | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Lag p50, ms | 57, 24, 29 | 54, 30, 27 | 27, 25, 26 |
| Lag p99, ms | 238, 54, 57 | 574, 102, 60 | 94, 86, 62 |
| Catching up, thousand entries/s | 230, 396, 561 | 200, 234, 253 | 311, 234, 268 |
| The same: servers' CPU for each entry, µs | 6.8, 7.8, 6.7 | 11.8, 10.4, 10.9 | 8.8, 11.5, 9.7 |
| Writers' p99, ms (no reader: 216, 48, 49) | 253, 38, 35 | 136, 63, 34 | 55, 133, 40 |
| Servers' CPU for each event, µs (no reader: 52, 76, 76) | 51, 112, 87 | 53, 83, 92 | 79, 92, 100 |

The last two rows follow the machine more than the reader. So I also switched a gRPC reader on and off each second, for 40 s of one load, and timed one
more writer that sent a request at a time. Three runs:

| | No reader | Reader |
| --- | --- | --- |
| Servers' CPU for each event, µs | 84.4, 49.3, 38.9 | 87.2, 49.5, 36.8 |
| That writer's p50, ms | 4.8, 11.2, 6.5 | 5.2, 9.5, 6.3 |
| Its p99, ms | 26, 53, 121 | 35, 71, 135 |

The p99 was higher with the reader each time, on cores that had no room to spare. Not measured: quiet cores, a history that is not in the page cache,
many readers, and writers' waits while a feed catches up.

## Wrong guesses

- I expected the API's general JSON encoder to do for pages. In the first run it took 24 µs of CPU an entry, caught up at 57,000/s, and fell 6 s
  behind the live load. Three quarters of the encoder's time was protojson's reflection. Entries that only record events are now written directly, and a test holds the
  bytes equal. In that run gRPC caught up at 315,000/s and CloudEvents at 218,000/s.
- Verifying a file first used `bufio.Scanner`. Behind the UTF-16 decoder it gets 4 KiB a read and searches the line again each time, so
  the test of a 64 MiB line took 32 s. It now takes about one.

## CloudEvents

The form follows the JSON format 1.0.2 and the core specification's types. That is why numbers are strings, an empty type is replaced, and control
characters and noncharacters are percent-encoded. Once, outside the tests, the npm packages `eventsource` and `cloudevents` 10 read a feed
through a `kill -9` of its server: the reader reconnected by itself, got 300 numbered events once and in order, and all 306 passed strict validation.
