# A ruling cancelled work that had been reported since

**Found** by a model's test runs on real processes, with a file of rulings and in the console. An operator found no order at the vehicle. It then arrived, `WORKING` ended the doubt, and silence began another. The old finding cancelled the work.

**Cause.** A ruling names its doubt by key and release, and an acceptance changes neither.

**Fix.** A ruling also names the acceptance that it saw, by its `report_by`, which differs for each. The console and `--save` fill that in. Without it, the server reads the journal, and lets the ruling cancel only in the release's first doubt.
That needs no new format. From format 6, the shard also refuses to cancel while a report waits in the inbox. The console now shows the last report on a commitment in doubt.

Demanding the field for all accepted work was simpler, but would have broken every program that rules on a plain silence.

**Cost.** A read of the journal for a ruling that leaves it out. A report that is both saved and applied between the server's look and its command takes the commitment out of doubt, which refuses the ruling too.

**Tests.** `edge.TestARulingCancelsNoWorkThatWasReportedSinceItsDoubt`, `edge.TestARulingCancelsNoWorkWhoseReportWaitsForItsHolder`.
