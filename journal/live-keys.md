# Live keys

**Problem.** A keyed commitment leaves two rows on each replica: its key's holder, and its listing under that key. They are inserted, checkpointed, scanned and sealed. The plan was a flat table and an append-only list of their own, sorted once as they are sealed, for an estimated 20 µs.

**Where the time went.** Shares of the servers' CPU in one profile of keyed commitments, taken while shards were sealing:

| Work | Share | Of which |
| --- | --- | --- |
| Making the files of a generation | 9.0% | 2.5 in a B-tree of the rows that no checkpoint had taken, and 1.6 in looking up each older row in the tables above it |
| Deciding claims | 3.0% | |
| Checking them against the sealed keys | 2.8% | 1.9 in reading digests from the disk |
| Writing the rows at a checkpoint | 1.5% | |

The rows in memory are a flat table and an append-only list already. A structure of their own would spare only the checkpoint's sort, since they must be saved at each checkpoint anyway. It would need its own copies, backups, comparisons and recovery. So it was not built, and the two wastes went instead.

1. **A generation is sorted once.** Its rows in memory go through the checkpoint's sorter, and are merged with those on the disk. The files are the same, byte for byte.
2. **A filter is loaded when its file is made.** It used to be loaded after the seal, when the sealer next came to that shard, which is half a second or many later. Until then each claim read the disk on every replica, and took a second round.

**Numbers.** `go test ./internal/storage/store -run '^$' -bench SealingKeys -benchtime 6x`, three runs in turn on a busy machine, in ns of one replica's CPU for a holder's row:

| | Claim | Checkpoint | Seal |
| --- | --- | --- | --- |
| With the B-tree | 3,012; 2,951; 3,017 | 910; 832; 902 | 1,669; 1,884; 1,961 |
| Sorted once | 2,884; 2,445; 2,473 | 751; 756; 741 | 1,003; 832; 850 |

Only sealing's code differs, so the rest is the collector or noise. The second change was not timed by itself.

**Left.** A claim is 2.5 µs, of which 0.7 is SHA-256: the digests of two rows, the holder's and the denial's, taken by the leader and again by each replica. One stem for both would halve that, but changes the files.
