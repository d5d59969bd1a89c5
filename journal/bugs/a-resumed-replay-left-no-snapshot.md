# A resumed replay left no snapshot

**Found by** a model's test run on real processes. A tractor was restarted late in the replay for a new `Version`, and finished it. Its next build, of the same version, refused every request until it had a link.

**Cause.** The [replay's progress](a-long-replay-started-over.md) stood in for the spool's snapshot only in memory, and only one build may use it. The load did not know that it had passed a snapshot over, and so took none.

**Fix.** A load from such progress counts as one that has.

**Cost.** One snapshot.

**Test.** `edge.TestATractorWhoseReplayWasResumedWorksOfflineWithItsNextBuild`.
