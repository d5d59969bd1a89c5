# A snapshot overwrote the newest step's spare copy

**Found by** a model's reading of the code.

**How it showed.** In a test, a tractor took a snapshot after its last offline step. One changed byte then lost that step, though the manual says that the newest has a spare copy.

**Cause.** The spare was of the newest frame, and a frame may hold only a snapshot, a page of the inbox or the upload's progress.

**Fix.** Each later frame in the segment is written with two spares: its own, and that of the newest frame with a step. A start mends the frame from it, and a salvage reads it. Older releases pass over the second spare.

**Cost.** A frame with no step also writes the newest step again, in at least one more block. It takes no more flushes.

**Tests.** `edge.TestDamageToTheNewestStepLosesNothingThoughASnapshotFollowsIt` failed without the fix. `spool.TestAFrameThatIsKeptSafeOutlastsDamageThoughOthersFollow`.
