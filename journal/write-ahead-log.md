# One write-ahead log for all groups

## Problem

Every acknowledgement waits for two flushes, and a server has about 24 groups. Flushes slow each other down, and so does growing a
file. A 4 KiB write and `fdatasync` took, as p50 / p99 in µs:

| file | 1 process | 3 | 20 |
| --- | --- | --- | --- |
| appended to | 383 / 736 | 509 / 1,494 | 1,510 / 4,909 |
| written with zeros beforehand | 214 / 552 | 255 / 634 | 832 / 1,878 |

`fallocate` alone was no better than appending. So there is one log, one flush at a time, in files whose blocks already exist.

## Choices

- **A batch is the unit.** It is one write and one flush, and survives whole or not at all. The next is written only after that
  flush, which is what separates a torn tail from damage: a bad batch with any later batch behind it had been flushed.
- **A random salt for each segment** starts every batch. A recycled file needs no new zeros, and a user's bytes cannot pass for a batch.
- **Segments start at 64 KiB** and grow with the log, to 16 MiB. A first start writes 64 KiB. It also matters to tests, because
  Pebble's crashable in-memory disk copies the whole file on each flush.
- **A flush never waits for the next segment.** If that is not ready, the current file grows.
- **Batches are not padded to blocks.** Padding would make a small flush cost 4 KiB of the budget. The price is trusting a disk not
  to spoil the flushed part of a sector that it was rewriting.
- **Each start opens a new segment**, so the remains of a torn batch never mix with new ones.
- **Trimming is a prefix.** A group's term and vote, and entries that cannot be applied yet, are written again at the end, so that an
  idle or leaderless group pins nothing.

`go test ./internal/raft/wal -run xxx -bench Flush -benchtime 3s` gave 114 µs for a 4 KiB batch and 232 µs for 256 KiB, with trimming and
recycling (one run, on a shared 32-core virtual machine; not comparable with the table, which was taken at another time).

## What failed

The first recovery relied on positions running on from one segment to the next. A property test flipped a bit in the header of the
oldest segment's only batch. With nothing before it to compare with, recovery took the segment for an unused one and deleted it.
The rule is now that nothing may follow a segment without a whole batch; recovery keeps that true by removing unused segments before
it writes.

## What it cannot tell

Damage to the very last batch looks like a torn write, and the loss of the newest files looks like an earlier moment. Both are an
old disk, which [forgetful-disks.md](forgetful-disks.md) covers.
That lost steps, and [has since been mended](bugs/a-damaged-log-end-passed-for-a-torn-write.md).
