# An open journal page stayed on lost entries after a restore

**Found by** a model's test run, and shown in Chromium on real servers.

**How it showed.** After a restore, a subject's open page kept the lost entries and said `wrong_cursor` until it was reloaded.

**Cause.** It retried with the same cursor, and took the journal's head never to fall.

**Fix.** On `wrong_cursor` it forgets its entries and that head, and reads afresh. A paused page keeps what it shows until it is turned or followed.

**Cost.** None.

**Test.** `TestConsoleFollowsAJournalThroughARestore`.
