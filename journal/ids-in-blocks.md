# Ids in blocks

**Problem.** A request with no id gets one from a lane, and a provisional answer retires that lane. So each offline step made a new one, which three replicas looked for on disk and wrote a row for.
`store.BenchmarkStorm` has one replica apply and checkpoint 2.4 million uploaded steps. Three runs each, on a busy machine:

| Ids | CPU a step, µs | Bytes written a step |
| --- | --- | --- |
| A new lane for each | 7.6, 7.9, 8.0 | 418 |
| **In blocks** | 2.5, 3.0, 3.1 | 351 |
| None, which is the floor | 2.0, 2.1, 2.2 | 302 |

The Go client had the same fault on board, since it uses the same pool.

## Options

Only the last was built.

| Option | Objection |
| --- | --- |
| Go on in the lane after a provisional answer | Earlier requests become `superseded`, so a saved one cannot be looked up, and rejected ones run again only in order. |
| Tell the shard that the lane is new | It spares the lookup, and leaves the row, its checkpoint and its merges. |
| The id is the run and the position | Nothing is stored. But a caller who gives up needs the id before it has a position, a rejected request runs again at another, and each verdict on a retry would read the journal, which may be archived. |
| The id is the run and a counter, and a row maps a range of counts to positions | The digest is again only in the journal. A process that is cloned with its memory gives out the same ids. |
| **Ordinary ids that begin alike, and share a row** | Chosen. It costs 24 bytes an id. |

An id from a block has no sequence, so everything that holds for an id that a caller chose holds for it, on the tractor, in a host and in version 6. Only the shard's way of filing it is new.
It has the shape of a lane's name, so version 6 reads its era too. That is why the mark is two characters of the random text, and not a new separator. One in 1,024 of the other names has the mark by chance, and pays one more lookup.

- **Unique.** A block's name has 40 random bits, and each id an index and 30 more. Nothing comes from the disk, so a reboot, a copy or an old disk repeats none. The 30 bits are for a clone that is made in the middle of a block.
- **No cache.** An upload holds its block's row while it is applied, and writes it as it ends. So nothing is written back, and no verdict depends on a checkpoint.
- **One writer.** Only the new ids of an upload join a row. A retry on a server, an id that waits in the inbox, and the 129th of a block get rows of their own, which a lookup tries first.
- **The pool decides,** by the last answer for that range of subjects. It needs no word on the link, so the tractor, its API and the Go client share the rule. A tractor that is in touch keeps to lanes, which store nothing for each request.

**A wrong guess.** I meant to ask the inbox once for each block whether any of its ids waits there. That index may not be scanned, so the inbox itself is read once for each block, if it has up to 128 items and 64 KiB. A longer one costs a lookup for each step. The bound was 8 until [a tenfold storm](a-terminal-apart.md) spent half of its uploads' time on those lookups.
And the first form allocated twice for each step, in asking whether it was parked. The counts of cost showed that.

**Left.** Ids that the caller chose still cost a lookup and a row each.

| Beside | Test |
| --- | --- |
| A reboot, a dock, a failover, and the Go client on board | `edge.TestOfflineRequestsWithNoIDsRunOnceThroughARebootASyncAndADock` |
| An unfinished upgrade | The same. The shard then files each by itself. |
| A takeover | `edge.TestRejectedRequestsWithNoIDsRunAgainOnceInAnyOrder`, `shard.TestARejectedStepLeavesItsIDOutOfItsBlock` |
| An old disk | `edge.TestAnOldDiskGivesOutNoIDAgain` |
| A queued copy, or other content under the id | `shard.TestAnIDInABlockAnswersItsQueuedCopyOrContestsAnother`. A parked one takes the same way. |
| A repeated upload, and a day's end | `shard.TestTheIDsOfABlockShareARowAndEachKeepsItsResult`, `shard.TestTheFirstResultOfAnIDInABlockStands` |
| Archived history | `shard.TestABlockWithTooManyIDsForgetsNone` has a tractor learn the ids from the rows alone. |
| A restore, an abandonment, a move, retiring | The seeded days, whose tractors send with no id. The era is in the name, as in a lane's. |
| Another site, a full inbox, TypeScript | None applies: the id is plain text to each. |
