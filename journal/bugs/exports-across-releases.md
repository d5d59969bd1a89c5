# A sound export was called broken by another release

**Found by** a model's test run on real processes.

**How it showed.** An export by the first release's `tessel`, from an upgraded site, failed with exit 6 under the later one, and the other way round.

**Cause.** Entries had gained fields while the export's format stayed 1. An exporter leaves out of the readable form what it does not know, and the verifier wanted its own rendering.

**Fix.** New exports have format 2, which earlier releases refuse as unknown. In format 1, a field that the first release lacked may be absent, and an enum may be a number. What is there must still be right.

**Cost.** Someone can delete those later fields from the readable form of an old export, or relabel a new one as format 1 to do so. That is just what an old exporter would have written, and `raw` still has them.

**Test.** `TestAnExportByAnEarlierReleaseIsWhole`.
