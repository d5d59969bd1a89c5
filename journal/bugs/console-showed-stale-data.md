# The console showed stale data as current

**Found by** a model, in Chromium on real servers.

**How it showed.** Lists never refreshed, and neither they nor most of a subject's cards were marked when the server died. A paused journal kept "provisional" on saved and rejected entries. A silent
tractor's commitment was overdue in only one card.

**Cause.** Paged lists loaded once, and a subject's page failed three cards by name. A paused journal was never read again. The overdue mark was worked out only when the data changed.

**Fix.** Lists poll as the other cards do, and every card of a subject fails with it. A paused page is read again if it has provisional entries or has failed. The clock that keeps ages true shows the overdue mark.

**Cost.** An open list makes its call every 3 s.

**Test.** `TestConsoleKeepsListsFreshOrMarksThem`, `TestConsoleMarksFollowASilentTractor`.
