# Reading another site's journal jammed the link

**Found by** a model's test run on real processes.

**How it showed.** At 100 KB a second, a journal of 1 MB was never read, and small requests took over 20 s meanwhile.

**Cause.** A gateway gave a read 3 s even while its answer arrived, and each retry queued another whole page.

**Fix.** Another site gets pages of 32 KiB. A gateway waits on while something is arriving from the shard's leader, and holds back a subject's next read until then.

**What failed, or was not taken.** At first only a read that was known to be abandoned held the next back. The test showed that a retry can come before the cancel of its first attempt.

**Cost.** More round trips for another site's journal. A single larger entry or state whose reader has left still crosses the link once.

**Tests.** `node.TestAnotherSitesJournalCrossesASlowLinkInShortPages`, `node.TestALargeAnswerIsAwaitedWhileItArrivesAndRetriesAddNoOther`.
