# A report behind a rejected check was lost

**Found** by a model's test run on real processes. A tractor's check fulfilled a drive in a lane. The vehicle's `DONE` was then answered, and it stopped repeating. After a takeover the drive stayed in doubt, with no trace of the report.

**Cause.** A report that agrees with a settlement needs no step, so nothing recorded it. But that settlement was provisional, and the shard takes nothing from a rejected check.

**Fix.** Before it answers, the tractor keeps such a report in its spool for the site, unless the settlement is saved or was itself made by a report.
Taking the rejected check's finding was the other way. It would have lost the report's data, and needed a new format.

**Cost.** One flush for such a report. With a full spool it is refused, and repeated.

**Test.** `edge.TestAReportThatAgreesWithARejectedCheckOutlastsATakeover`.
