# A check's finding waited for a slow inbox

**Found by** a model's reading, and shown by a test. A commitment stayed in doubt after its check had answered, until 100 queued requests of 0.7 s had run.

**Cause.** Findings came after all the items that were read. [Chores](actions-waited-for-a-slow-inbox.md) had been let past them, but not these.

**Fix.** They go ahead as chores do: after a long turn, unless a cancel, a ruling, a report or a move is among the items.

**Cost.** None that shows.

**Test.** `host.TestAFindingDoesNotWaitForABacklogOfSlowItems`.
