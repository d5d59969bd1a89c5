# A ruling on one doubt cancelled the next

**Found by** a model's test run on real processes.

**How it showed.** An operator found that a silent tractor had never called the crane, and saved a dry run. The tractor returned and handed the commitment back. It was released again
under the same key, the crane lifted, and its answer was lost. The saved file then cancelled it for good.

**Cause.** A ruling [named a key](ruling-on-another-key.md), but a hand-back and a repeat both keep that.

**Fix.** A ruling may name the position of the release that was looked into. The dry run, the gateway and the shard refuse it if there is a later one. A saved file and the console always name it.
A ruling that the work was done still passes after a repeat, which cannot undo that.

**Cost.** A deduplicated action that keeps failing is repeated every 30 s, so a file that cancels it soon goes out of date. Cancel the commitment first, which stops the repeats.

**Test.** `TestASavedRulingDoesNotCancelALaterCallUnderTheSameKey`.

A ruling that names no release is taken as before, since nothing says what its author saw.
