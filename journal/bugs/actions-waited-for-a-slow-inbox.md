# A subject's actions waited for its whole inbox

**Found by** a model's test run on real processes. A tractor [handed back its releases](a-tractors-stop-waited-for-its-inbox.md) as it stopped. At its next start it worked through 130 queued requests of 0.7 s before it released them again.

**Cause.** Releases are chores, which come after all the items that were read, up to 10,000. And an action is launched, and its result read, only between turns of up to 128 steps. A server's subject did the same.

**Fix.** A turn ends once its slow steps have taken a second, and chores that are due then go first. They always went ahead of the items that were not yet read, so no rule rests on that order.
They still wait if a cancel, a ruling, a report or a move is among the items.

**Cost.** Behind a slow backlog, an action may now start before a queued request that would have cancelled it.

**Test.** `edge.TestAReleaseThatWasHandedBackDoesNotWaitForALongInbox`.
