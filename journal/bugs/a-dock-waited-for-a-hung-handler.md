# A dock waited for a hung handler

A dock took 30 s behind a hung handler, where a move between servers takes one. There were two causes, and a third fault lay beside them.

1. Before it hurried a handler, a host asked which version the next tractor ran, which a tractor's host may not ask. That went with [the old tractors](../tractors-before-version-4.md).
2. A tractor fetches a page of its inbox only once it has used up the last. So if the hung handler was an item's, the move never came on board.
   Fetching a second page would miss a move that is further back, and reading the whole inbox is too much for a slow link. The shard knows at once whether
   a move waits, so it now says so with each look. The tractor believes that only while it could fetch the move: offline, it would cut sound handlers short for nothing.
3. A try that a move cut short was parked as `handler_hung`, so one true hang afterwards counted as the second, and ended the tries. It now fails as `moving`.
   For a commitment's handler that was not enough, since any retry that hung was the last. From format 5 only a second hang in a row is.

**Wrong guess.** I expected a server to wait in full for the second of several hung items, since it looks for a move only when it is woken. The step that parks the first wakes it.

**Tests.** `edge.TestADockWaitsLittleForHungHandlers` (16 to 58 s before) and `host.TestATryThatAMoveCutShortDoesNotCountAsAHang`.
