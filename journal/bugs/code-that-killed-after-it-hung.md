# Code that killed its process after it was given up was not blamed

**Found by** a model's reading, for a tractor's handlers and for performers. Tests then showed it for encoders and replays too, and on servers and workers. A loop that uses up the memory is the likely case.

**Cause.** A trial ended when its handler was given up, and a performer's after two minutes. The goroutine ran on, and its death counted against nothing. Each new process tried the input again.

**Fix.** Code that has run for 30 s and been given up goes on a trial of its own until it returns. After four deaths that code rests on that input: a handler fails at once as `handler_hung`,
a replay stops its subject, and a subject goes on without its encoder. A standby's mark stays set meanwhile. On real processes, a handler that dies after 33 s cost 4 tractors, or 5 servers, in five minutes.

A `Check` now stays on trial until it returns, since its context ends after a minute. A `Do` may rightly take hours, and one that dies every four minutes looks the same as one that is
killed every four minutes. So after two minutes it has a second count, and rests after twelve deaths in a row.

**Not built.** Leaving the ordinary trial open. A handler that merely hangs is under way at every kill, and its whole subject would be set aside.

**What failed.** At first a handler that a move had hurried was left out, so that a stop would count against nothing. Real servers move subjects as they come back, and it still kills the host that it is left on. It now counts once it has had its 30 s.

That still cost 7 servers. The copy that a move leaves behind runs beside the next try, and the shard refused the later note, whose count was stale. So two deaths counted as one.
The shard now counts these trials itself, once for each process, and a planned stop takes back only its own.

**Cost.** A sound `Do` that is repeated, and is killed twelve times in a row without ever ending, rests. Code that only hangs rests after four kills, and then fails sooner than it would have.
A move in mid-try can still cost two processes at once. Servers forget such a count a day after its rest.

**Tests.** `host.TestCodeThatKillsItsHostAfterItHungIsBlamed`, `host.TestAPerformerThatKillsItsHostAfterTwoMinutesIsBlamed`, `host.TestAHandlerThatAMoveLeftBehindIsBlamedOnceItHasHung`, `host.TestBothCopiesOfAHandlerThatAMoveLeftBehindCount`, `host.TestAHandlerThatOnlyHangsIsClearedWhenItReturns`,
`edge.TestAHandlerThatKillsItsTractorAfterItHungIsBlamed`, `edge.TestAnEncoderThatKillsItsTractorAfterItHungIsBlamed`, `edge.TestACheckThatKillsItsTractorAfterTwoMinutesIsBlamed`.
