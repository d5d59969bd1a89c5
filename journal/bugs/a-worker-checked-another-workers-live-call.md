# A worker checked the keys of another worker's live calls

**Found** by a model's test run on real processes. A worker with calls of 12 s under way paused for 0.35 s, and its subjects went to another worker.
That one checked their keys at once, which closed them: 14 of 18 sound calls were cancelled.

**Cause.** A successor asks the earlier host whether it is still at work, but only if it hears that host. Workers and guests have links only to servers, so they never hear each other.

**Fix.** A host that does not hear the other sends its inquiry through any server that does, and the answer comes back the same way. That also covers a server
that cannot hear a worker which the others hear. Only counting such a host as heard would have put off the check for as long as that worker lived.

**Cost.** One more hop, and two fields in the inquiry.

**Test.** `node.TestAWorkerMakesNoCheckWhileAnotherWorkerIsAtWork`, which also kills the first worker to see that the check then comes.
