# A state that gets no snapshot was called stopped

**Found by** a model's test run on real processes.

**How it showed.** A sound subject counted trucks by the local day. Reading its state gave `subject_stopped`.

**Cause.** The answer was made from a snapshot, which failed for the part that readers never get.

**Fix.** That failure carries the state's JSON, and a read answers with it.

**Cost.** None.

**Tests.** `node.TestAStateThatGetsNoSnapshotCanBeRead`.
