# Packed proposals

## Problem

Held for 30 s, the peak is bound by the disk as well as the cores. Three servers on one virtual disk wrote 1.1 GB/s at 340,000 steps a second, and flushes took 20 to 30 ms. A commitment wrote 5.2 KB, so that disk would end at about 210,000 a second.

Counted by file, for one commitment on one replica, in bytes:

| The log | The tape | Segments | Slips and tables |
| --- | --- | --- | --- |
| 700 | 590 | About 330 | 75 |

Zeroing the log's first 512 MiB comes on top, once. The benchmark's event is 200 random bytes, so most of the rest is names, ids and hashes.

## Options

| | Would save | Against it |
| --- | --- | --- |
| The log serves as the tape | 35% | A segment is cut at 8 to 32 MiB for each shard, so the log would keep up to 768 MiB more, and longer whenever sealing gives way. A subject's tail would take a read for each entry, with no hash beside it, and that read is on a failover's path. |
| Tapes stay unflushed until they are sealed | 35% | A checkpoint is then not durable, and a start would have to replay from the last seal. |
| Seal straight from memory | 35% | Checkpoints fall differently on each replica, and segments must not. Cuts by the leader would make segments of 4 MiB. |
| Compress the tape | 10% | Most chunks hold one or two entries, so it needs blocks of chunks, and a new index. |
| Each server compresses its log's batches | 15% | Three times the work, and records are read by their positions. |
| **The leader compresses each large proposal** | 15%, and 40% on links | |

Only the last was built then. [Sealing from memory](sealing-from-memory.md) came later, without cuts by the leader. MinLZ leaves 57% of a proposal of commitments, and 77% of one of plain steps. Packing and unpacking took 2.7% of a profile of commitments, so this is a trade of cores for bytes.

`tessel bench --local --server-cores 4 --concurrency 16384 --warmup 3s --duration 22s`, in turn. In the runs marked *, the machine's host withheld 0.5 to 1.5 cores.

| | | Thousands a second | p99, ms | CPU, µs | Written to the three logs, GB |
| --- | --- | --- | --- | --- | --- |
| Commitments | As they are | 127*, 141 | 494*, 385 | 79*, 72 | 6.8*, 7.5 |
| | Packed | 127*, 160 | 344*, 276 | 82*, 64 | 3.8*, 4.8 |
| Steps | As they are | 351 | 179 | 26 | 9.9 |
| | Packed | 296* | 238* | 29* | 7.3* |

Two runs do not prove the gain in rate, and the runs with packing also had fewer changes of leader. The bytes are sure. Steps did not gain, so a proposal must now shrink by a third, where those runs asked for a fifth.
After one that does not, the next 32 are not tried.

The engine's own limits on entries in flight, unapplied or being caught up still count the unpacked size, which a block's header gives. Otherwise a proposal of zeros could take a thousand times its share of memory.
Raft's two count packed bytes. With `MaxCommittedSizePerReady` that let a stalled applier gather any amount and then unpack it at once: a test gave one call 2.9 MB, against a bound of 1 MiB.
Entries now wait packed, and the applier unpacks 1 MiB at a time. A forced recovery still takes its entries in one call, since no mark between them may become durable.
`MaxInflightBytes` is rightly packed: it bounds a link's queue and a flush, and a follower refuses entries by its own backlog, which is unpacked.
The unpacked size also goes for the log's budget. At first it did not, and a log of entries that pack well would have taken many times as long to catch up from.
Proposals over 1 MiB go as they are, so the loop is never held for long. Backups hold unpacked batches.

A leader packs only while its log grows by 40 MiB a second, which is about 60,000 commitments. With tapes and segments that is near what a plain cloud volume takes. Below it the CPU would buy nothing.
The runs above packed at any rate. That version also broke three tests, which fill a log's files with one repeated byte.

| Beside | Test, or why none |
| --- | --- |
| A failover, a return, a power cut, witnesses, a continuous backup's reads | `multiraft.TestALargeProposalIsStoredPackedAndReadWhole` |
| An unfinished upgrade | The same, which packs nothing then; `test/release` |
| A restore, an abandonment, a move, a tractor's upload | A third of the seeded days, whose leaders pack whatever shrinks (`PacksAll`). Servers leave that off: on a calm site it would spend cores on bytes that nobody lacks. |
| The rest | A machine is given the same bytes as before. |
