# The status said that all was well while a ruling was contradicted

- **Found by** a model's test run on real processes.
- **How it showed.** A long action was ruled cancelled, and then reported `DONE`. The status and the console's Attention page showed nothing.
- **Cause.** A contradiction was only in the journal and the commitment's row, and nothing counted those.
- **Fix.** From format 6 the shard lists each by its time, whether a step or a tombstone records it. Those of the last day give a warning, a metric and the alert `TesselContradicted`.
- **Cost.** One small row for each, kept for good. The warning cannot be dismissed before its day is over.
- **Tests.** `edge.TestAContradictedRulingShowsInTheStatus`.
