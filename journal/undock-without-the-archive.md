# A tractor could not take its subject up without the archive

**Found** by a model's test run on real processes. After an undock the subject ran nowhere. With a sound but slow store the undock took 60 s.

**Cause.** The subject comes with the last day's request ids, which are read from the journal. One unreadable entry failed it all.

**Fix.** What cannot be read in 250 ms is left for the tractor to learn later. Those later reads go in strides that start at one entry, so that a slow archive makes progress. One that makes none is refused, so that the tractor pauses.

**Cost.** Until it has learnt them, the tractor asks the site about each id, and refuses new ones offline. If a segment of that stretch is lost for good, so is that state until the next take-up.

**Tests.** `edge.TestATractorTakesItsSubjectUpWithNoArchiveAndRepeatsNoRequest`.
