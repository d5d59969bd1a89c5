# Rows that wait

## The problem

The counts of cost showed what a follower writes for one piece of work: 8.8 rows for a message, 7.6 for a timer, 2.4 for a commitment with a deadline, and 25 for a long action.
Nearly all were deleted within milliseconds. Each was still hashed six times, copied three times, indexed in the table in memory, and drained at the next checkpoint. Inbox rows and alarms were
put and not inserted, so their tombstones went on to Pebble. Each alarm also went through a B-tree, since the earliest is looked for after most batches.

## Options

| Option | Verdict |
| --- | --- |
| A cache of its own for each sort of row, as heads, lanes and claims have | Four more write-back protocols, and each needs its own note in the trail, so a new format. No. |
| Let the table in memory cancel an insert and its deletion | Its readers hold views of earlier moments, so it only ever appends. No. |
| One buffer of rows by subject, under the trail | Chosen. The trail counts a write when it is made, so no format changes and no rule knows of it. |

The buffer is `internal/shard/recent.go`. A deletion of a row that was inserted there leaves nothing. Any other deletion goes through at once, so the buffer has no tombstones.
A scan merges it with the tables. It cannot write it back first, since scans nest and nothing may be written during one.

A leader's courier reads each new queue from a snapshot, with no lock. Through the machine it would wait for a call of `Apply` for each queue, on one goroutine. So the first such read
has the rows written, and outgoing rows then go straight through for 10 s. Followers keep the whole gain.

## What each change gave

Instructions and allocations are for one replica that applies a recorded log of the counts of cost, without SHA-256. [Flat records](flat-records.md) has the method. Rows are a follower's.

| Work | Rows before | With flat records | With the buffer | Instructions before the buffer | After it, and decoding in place | Allocations before | After |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Message | 8.3 | 8.3 | 0.6 | 67,500 | 56,500 | 61 | 5 |
| Timer | 7.2 | 7.2 | 1.2 | 50,800 | 42,900 | 33 | 7 |
| Deadline | 2.3 | 2.3 | 0.2 | 30,900 | 26,900 | 4.8 | 0.3 |
| Long action | 24 | 15 | 3.2 | 103,000 | 96,800 | 63 | 33 |

The buffer alone took no allocation away. Decoding deliveries, items and timers in place did that. For the whole site a message went from 306 allocations to 139, and a timer from 180 to 98.

## Wrong guesses

- **Rows are a poor proxy for time.** Nine in ten went, and a sixth of the instructions. Each write still builds its key and hashes it and its value for the trail, and the buffer has its own search.
- **The first buffer gained nothing on real servers.** With messages of 800 bytes, applying took 23% of their CPU, against 21% before. It kept one checksum for each subject's list, and so hashed a kilobyte or two at each access.
  Each row now carries the two hashes that the trail needs anyway. They guard it in memory, and become its stored checksum.
- **A holder's read of its inbox never came from memory** in that run. It looks up the row of the last outage, which most shards lack, and that opened an iterator on Pebble for every read: 3.5% of the servers' CPU. The memo has it now.
- **Looking for the next alarm read every subject's list.** That was over 2% of the servers' CPU with timers that fire after 10 ms. Each list's slot now bounds its first alarm, and the search tries the next 16 ms first.
  A timer with a new name also went to Pebble to learn that it was new, which the subject's count and the cache of timers mostly know.

With messages of 800 bytes on three real servers (`BenchmarkVehicles`), applying went from 21.4% of their CPU to 18.9%, reads of inboxes from 4.6% to 1.8%, and checkpoints from 5.2% to 3.6%.
Those are shares of one profile each, on a busy machine, and other work changed between the two builds. One build with the buffer off and on, in turn, cost 551, 460 and 597 µs a message against 524, 375 and 625.
So the gain in time is within that machine's noise, and still needs a quiet one.

## What is left

- A message between two subjects that have not met reads two rows that are not there, the receiver's mark and the sender's record of deliveries. Both go to Pebble's filters: 1.5% of the servers' CPU with 5,000 subjects that pick each other at random.
- A fired timer's step deletes its alarm a second time, which is the row that is left. The trail counts that, and nothing proves that a restore has not set the alarm again.
- A long action keeps three rows, since a later report may contradict it. Most of its allocations are the unary call that reports on it, and those in the shard are the report's nested messages.
- A subject with over 4 KiB of such rows has the rest written through. So has a shard with over 1 MiB.
