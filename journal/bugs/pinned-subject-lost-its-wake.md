# A pinned subject stayed vacant if its one wake was lost

- **Found by** a reading of the code, after a test of stops met a pinned subject that ran nowhere.
- **How it showed.** An idle subject was moved to a server that lost its power just then. It stayed pinned and vacant until its next request.
- **Cause.** The leader's sweep repeats wakes only for subjects with work pending, and waiting for a pinned host did not count.
- **Fix.** It counts, until an epoch begins or the pin ends.
- **Cost.** One index row for each such move. A pin to a host that is gone now ends within seconds, and not at the next request. A subject that an earlier version left so is still woken only by a request.
- **Test.** `node.TestAnIdleSubjectDoesNotWaitForGoodOnAPinWhoseWakeWasLost`.
