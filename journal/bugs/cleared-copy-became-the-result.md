# On board, a saved request was refused on retry

**Found** by a model's test run on real processes. A request ran on board while its queued copy was being fetched. A retry later got `wrong_state`, for good.

**Cause.** The tractor noted which items were copies when it fetched them, and this one became a copy afterwards. The replies ahead of it pushed the id out of the memory, and the entry that cleared the copy was remembered as the result.

**Fix.** The note is gone. The entry itself says that it clears a copy.

**Cost.** None.

**Test.** `edge.TestClearingACopyDoesNotBecomeItsRequestsResult`. Without the fix it failed in three runs of four, as the id must leave the memory in time. With 100 large replies it never did: the request's answer waited for the end of the host's turn, and kept the id pinned.
