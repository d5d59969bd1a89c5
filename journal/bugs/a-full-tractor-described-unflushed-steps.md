# A tractor with a full disk described steps that it had not flushed

**Found by** a model's test run on real processes.

**How it showed.** A provisional description had the position and commitments of a step that was only in memory. A power cut would have left no trace of it.

**Cause.** Reads of the journal and the state waited for the flush, and this one did not.

**Fix.** It waits too, and is refused as `spool_full` while the step has no room.

**Cost.** Up to one flush. Such a tractor gives no provisional description until it has room.

**Test.** `edge.TestATractorDescribesNoStepThatItsDiskLacks` failed without the fix.
