# A pending discard split two versions at a retirement

**Found** by a model that set out to break the fix for [handlers that retire](two-handlers-that-retired-waited-for-each-other.md), on real processes. It was never released.
Before the finish, a leader of version 6 saved a retirement that its followers of version 5 refused. After a failover that position held another entry.

**Cause.** That fix passes over the items of one sender, and took no sender for its start. An item whose discard is pending has no sender either, so it was passed over in every format. No recorded log of version 5 has that case.

**Fix.** Nothing is passed over until a sender is named. It costs nothing.

**Test.** `shard.TestAnItemWhoseDiscardIsPendingBarsARetirementInEachFormat`.
