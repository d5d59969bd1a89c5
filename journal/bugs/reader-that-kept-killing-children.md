# A reader kept killing the shared child

**Found by** a test on real processes, which polled the state of a TypeScript subject whose `apply` hung.

**How it showed.** Seven shared children were killed in a minute, and sound requests waited up to 5 s.

**Cause.** A Go call that hangs keeps its goroutine, and that bars the next try. A child is killed, so nothing was left to remember the hang.

**Fix.** The app remembers a hash of the state and events, where reads, loads and standbys all pass. They are refused for a minute, and after that run only alone until they succeed.

**First tried.** A hash of the one call that failed. But a long replay's turns end at other events each time, so the hash is of where it began.
It was also kept only once the try alone had failed. A reader that came during a standby's try then killed a second child.

**Test.** `TestADeadlyJournalKillsTheSharedChildOnce`.
