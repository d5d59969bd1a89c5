# A tractor that had rebooted lost its lease while it was heard

**Found** by a model's test run on real processes. A tractor with a backlog rebooted offline, and its link then flapped, with no silence over 6 s.
Its 20 s lease lapsed, and 119 to 146 of its 200 steps were rejected.

**Cause.** Silence is counted for each lifetime. The old run holds the subject until the new one's first entry is uploaded, behind the whole backlog.
The new lifetime protected it only while linked, so the first gap fenced it.

**Fix.** A run is abandoned only once every lifetime of its tractor that had bytes to send has been silent for a lease too. Bytes, and not steps, since
a salvaged spool counts no steps. This only puts off the fence: an action's lease is still renewed by nothing but the log.

**Cost.** A tractor that is heard but can never finish its upload keeps its subject until an operator takes it over, as a linked one already did.

**Test.** `edge.TestATractorThatRebootedKeepsItsSubjectWhileItsBacklogIsHeardOf`.
