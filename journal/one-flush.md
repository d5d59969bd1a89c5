# One flush

## Problem

Version 6 flushes each batch, and then the file `reach`, so that [a damaged end cannot pass for a torn write](bugs/a-damaged-log-end-passed-for-a-torn-write.md).
That second flush was about 20 ms of a failover and nearly half of a calm wait, since the pacer multiplies a flush's time into the gap between rounds.
The aim was one flush with nothing given up: whatever damage two would notice is mended or noticed, and a mere power cut is never called damage.

## Options

| | Waits for | A damaged last batch | A power cut |
| --- | --- | --- | --- |
| Two flushes: version 6, and still the code for large batches | Two | Noticed | Fine |
| One flush, and `reach` later: before "Flush the log's reach before a batch counts" | One | Lost, just after a power cut | Fine |
| `reach` written beside the batch | One | Noticed | Called damage, so shards stop |
| A copy beside the batch, with one checksum | One | Mended, but lost if the copy is damaged too | Fine |
| The same, and two bad copies count as damage | One | Mended or noticed | One that tears both is called damage |
| A checksum in each sector of the log itself | One, and one write | Noticed, unless the disk lost the write or the file went back | Fine |
| **A copy with a checksum in each sector** | One | Mended or noticed | Fine |

I had expected to need a state of "may have forgotten", for a bad slot beside a bad end. Checksums by sector remove it. A power cut leaves each sector old or new, and both are sound.
So an unsound sector is damage, and one old sector within the copy's extent proves that the batch never counted. This trusts a disk to write 512 bytes whole, as `reach` always has.

A start accepts the log's end only if each slot has such a proof, and no sound sector is from later. One slot would be safe too. The second keeps the last batch mendable while the next is being written.

What stays unnoticed is as before: a disk that loses the write to `reach`, and also spoils the batch.

## Details that were traps

- **The slots are in `reach`, and not in a file of their own.** A copied folder is known by that file's inode, which works only since it changes with every flush: `rsync` skips a file that has not. It also means that lost slots are a lost `reach`.
- **They are added in place**, for the same reason, and a bit of the position says so once they are flushed. Without the bit, a file that was cut to its first 48 bytes would look like version 6's.
- **They wait for the folder's format to be 7.** Version 6 could have read around them, but would not have noticed a damaged end after going back.
- **A start writes the mended batch back before it blanks the slots.**
- **A batch of over 124 KiB keeps two flushes.** At that size the copy costs as much time as they do. The second blanks a slot, with the batch's end. That is a direct write, where the start of `reach` is cached: flushing it took 0.7 to 0.9% of the CPU at the peak.

## Figures

`BenchmarkFlush` on a busy machine, one run, in µs:

| Bytes | Two flushes | With a copy |
| --- | --- | --- |
| 500 | 943 | 320 |
| 16 Ki | 876 | 561 |
| 64 Ki | 1,269 | 682 |
| 120 Ki | 791 | 853 |

One caller's median wait on a quiet machine, in turn, in ms. Version 5 has one flush and no copy.

| Version 5 | Version 6 | With a copy |
| --- | --- | --- |
| 0.85 | 1.23, 1.22 | 0.98, 0.95 |

**The aim of 0.8 ms is missed,** and one flush with no copy misses it on that machine too. A lone caller never waits for the pacer's gap. The copy's 0.1 ms is probably the one virtual disk, which has no forced writes:
each of three servers asks it for two writes and two flushes. One `fdatasync` for both files would do on ext4, but no file system promises that.

In `test/cost` a step waits for one flush and a commitment for two, which is half. A small batch's bytes are written twice.

## Tests

`TestEveryTornAndDamagedLastWriteIsMendedOrNoticed` makes each of three stretches of a batch and of its copy written, unwritten or destroyed, with the other slot sound or destroyed, after six histories: 8,748 starts.
`TestASlotClearsABatchOnlyByASectorThatItWouldHaveWritten` does so for each of a block's eight sectors.
Two older tests demanded an error for damage that is now mended. They still do in format 6 and for large batches, and otherwise demand the error or every record.

| Beside | Test, or why none |
| --- | --- |
| An unfinished upgrade | `TestASmallBatchWaitsForOneFlushOnceVersion6IsLeftBehind`; `TestPowerCutKeepsWholeBatchesAndAllThatWereFlushed` cuts the power during the change; `test/release` |
| A failover, a move, a restore, an abandonment, a tractor, sealed history | The seeded days, whose power cuts tear unflushed blocks |
| Retiring, handlers, inboxes, other sites, TypeScript | The log does not see them. |
